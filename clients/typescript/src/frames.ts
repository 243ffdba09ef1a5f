import { parseAddress } from './address.js';
import { getErrorMessage } from './errors.js';
import { MAX_EVENT_COUNT, RESULT_SIZE } from './events.js';

/** The code of each frame type. */
export const FRAME_TYPES = {
  hello: 1,
  welcome: 2,
  request: 3,
  reply: 4,
  error: 6,
  ping: 7,
  pong: 8,
  close: 9,
  gateways: 10,
  topology: 11,
  history: 12,
  refusal: 13,
  lineage: 14,
} as const;

/** The flags of a hello. */
export const HELLO_FLAGS = {
  acceptsGateways: 1,
  standby: 2,
  acceptsTopology: 4,
  acceptsHistory: 8,
  acceptsRefusals: 16,
  acceptsLineage: 32,
} as const;
/** The flags of a ping. */
export const PING_FLAGS = { refreshSession: 1, standby: 2 } as const;

/** How a gateway treats a request in an overload. It sheds normal and low ones before their timeout. */
export const PRIORITIES = { bulk: 0, normal: 1, low: 2, urgent: 3 } as const;

/** The largest token of a hello, in bytes. */
export const MAX_TOKEN_SIZE = 512;

const FORMAT_VERSION = 1;
const HEADER_SIZE = 8;
const REPLY_HEADER_SIZE = 24;
const REFUSAL_HEADER_SIZE = 20;
const TOPOLOGY_HEADER_SIZE = 12;
const LINEAGE_HEADER_SIZE = 24;
const ROOT_SIZE = 4;
const MAX_ROOT_COUNT = 256;
const MAX_HEADER_DURATION_MS = 0xffff;
const MAX_FRAME_SIZE = 8216;
const MAX_ERROR_TEXT_SIZE = 1024;

/** The fields of a hello frame. */
export interface Hello {
  /** 32 hexadecimal digits, or undefined for any cluster. */
  clusterId: string | undefined;
  session: bigint;
  secret: Uint8Array;
  token: string;
  /** A combination of HELLO_FLAGS. */
  flags: number;
}

/** One copy of a request. */
export interface Transmission {
  sequence: number;
  lowestUnanswered: number;
  events: Buffer;
  /** The remaining time of the call. One above 65,535 is sent as none. */
  timeoutMs?: number;
  /** A value of PRIORITIES. */
  priority?: number;
}

/** A gateway as the cluster file describes it. zone is empty unless the file names one. */
export interface Gateway {
  address: string;
  zone: string;
}

/** A frame that a gateway sends. The gateways frame of an older gateway is a topology without a sender. */
export type GatewayFrame =
  | { type: 'welcome'; clusterId: string; session: bigint; keepAliveIntervalMs: number }
  | { type: 'reply'; status: number; sequence: number; checksum: bigint; results: Buffer; queueDelayMs: number }
  | {
      type: 'refusal';
      isForbidden: boolean;
      isOverloaded: boolean;
      sequence: number;
      retryAfterMs: number;
      text: string;
    }
  | { type: 'error'; code: number; text: string }
  | { type: 'pong'; outageMs: number; recentLatencyMs?: number }
  | { type: 'topology'; connectionCount: number; sender: Gateway | undefined; gateways: Gateway[] }
  | { type: 'history'; id: string; root: number; forkNumber: number }
  | { type: 'lineage'; clusterId: string; roots: number[]; isSuccessor: boolean }
  | { type: 'close' };

/** The GatewayFrame of one type. */
export type FrameOfType<Type> = Extract<GatewayFrame, { type: Type }>;

/** Returns a zeroed frame with its header. */
export function createFrame(type: number, size = HEADER_SIZE, code = 0): Buffer {
  const frame = Buffer.allocUnsafe(size).fill(0);
  frame.writeUInt32LE(size, 0);
  frame[4] = type;
  frame[5] = code;
  return frame;
}

/** Encodes the first frame of a connection. */
export function encodeHello(hello: Hello): Buffer {
  const frame = createFrame(FRAME_TYPES.hello, 56 + Buffer.byteLength(hello.token), hello.flags);
  frame.write('PKLG', 8);
  frame.writeUInt32LE(FORMAT_VERSION, 12);
  frame.write(hello.clusterId ?? '', 16, 'hex');
  frame.writeBigUInt64LE(hello.session, 32);
  frame.set(hello.secret, 40);
  frame.write(hello.token, 56);
  return frame;
}

/** Encodes a request frame. */
export function encodeRequest({
  sequence,
  lowestUnanswered,
  events,
  timeoutMs = Infinity,
  priority,
}: Transmission): Buffer {
  const frame = createFrame(FRAME_TYPES.request, 24 + events.length, priority);
  if (timeoutMs <= MAX_HEADER_DURATION_MS) frame.writeUInt16LE(Math.max(Math.ceil(timeoutMs), 1), 6);
  frame.writeBigUInt64LE(BigInt(sequence), 8);
  frame.writeBigUInt64LE(BigInt(lowestUnanswered), 16);
  frame.set(events, 24);
  return frame;
}

/** Encodes a ping with a combination of PING_FLAGS. */
export function encodePing(flags: number): Buffer {
  return createFrame(FRAME_TYPES.ping, HEADER_SIZE, flags);
}

/** Encodes the frame that ends a session. */
export function encodeClose(): Buffer {
  return createFrame(FRAME_TYPES.close);
}

function isValidHeader(type: number, size: number): boolean {
  switch (type) {
    case FRAME_TYPES.welcome:
      return size === 36;
    case FRAME_TYPES.history:
      return size === 32;
    case FRAME_TYPES.reply: {
      const resultCount = (size - REPLY_HEADER_SIZE) / RESULT_SIZE;
      return Number.isInteger(resultCount) && resultCount >= 0 && resultCount <= MAX_EVENT_COUNT;
    }
    case FRAME_TYPES.lineage: {
      const rootCount = (size - LINEAGE_HEADER_SIZE) / ROOT_SIZE;
      return Number.isInteger(rootCount) && rootCount >= 0 && rootCount <= MAX_ROOT_COUNT;
    }
    case FRAME_TYPES.error:
      return size >= HEADER_SIZE && size <= HEADER_SIZE + MAX_ERROR_TEXT_SIZE;
    case FRAME_TYPES.refusal:
      return size >= REFUSAL_HEADER_SIZE && size <= REFUSAL_HEADER_SIZE + MAX_ERROR_TEXT_SIZE;
    case FRAME_TYPES.pong:
      return size === 12 || size === 16;
    case FRAME_TYPES.gateways:
      return size >= HEADER_SIZE && size <= MAX_FRAME_SIZE;
    case FRAME_TYPES.topology:
      return size > TOPOLOGY_HEADER_SIZE && size <= MAX_FRAME_SIZE;
    default:
      return type === FRAME_TYPES.close && size === HEADER_SIZE;
  }
}

/** It throws for an invalid address. */
function decodeGateways(frame: Buffer, offset: number): Gateway[] {
  const lines = frame.toString('utf8', offset).split('\n').slice(0, -1);
  return lines.map((line) => {
    const [address = '', zone = ''] = line.split(' ');
    return { address: parseAddress(address).text, zone };
  });
}

// A sequence above 2^53 is rounded, and matches no request either way.
function decodeFrame(frame: Buffer): GatewayFrame {
  switch (frame[4]) {
    case FRAME_TYPES.welcome:
      return {
        type: 'welcome',
        clusterId: frame.toString('hex', 8, 24),
        session: frame.readBigUInt64LE(24),
        keepAliveIntervalMs: frame.readUInt32LE(32),
      };
    case FRAME_TYPES.reply:
      return {
        type: 'reply',
        status: frame.readUInt8(5),
        sequence: Number(frame.readBigUInt64LE(8)),
        checksum: frame.readBigUInt64LE(16),
        results: frame.subarray(REPLY_HEADER_SIZE),
        queueDelayMs: frame.readUInt16LE(6),
      };
    case FRAME_TYPES.history:
      return {
        type: 'history',
        id: frame.toString('hex', 8, 24),
        root: frame.readUInt32LE(24),
        forkNumber: frame.readUInt32LE(28),
      };
    case FRAME_TYPES.refusal:
      return {
        type: 'refusal',
        isForbidden: (frame.readUInt8(5) & 1) !== 0,
        isOverloaded: (frame.readUInt8(5) & 2) !== 0,
        sequence: Number(frame.readBigUInt64LE(8)),
        retryAfterMs: frame.readUInt32LE(16),
        text: frame.toString('utf8', REFUSAL_HEADER_SIZE),
      };
    case FRAME_TYPES.lineage:
      return {
        type: 'lineage',
        isSuccessor: (frame.readUInt8(5) & 1) !== 0,
        clusterId: frame.toString('hex', HEADER_SIZE, LINEAGE_HEADER_SIZE),
        roots: Array.from({ length: (frame.length - LINEAGE_HEADER_SIZE) / ROOT_SIZE }, (_, index) =>
          frame.readUInt32LE(LINEAGE_HEADER_SIZE + index * ROOT_SIZE),
        ),
      };
    case FRAME_TYPES.error:
      return { type: 'error', code: frame.readUInt8(5), text: frame.toString('utf8', HEADER_SIZE) };
    case FRAME_TYPES.pong:
      return {
        type: 'pong',
        outageMs: frame.readUInt32LE(8),
        ...(frame.length > 12 && { recentLatencyMs: frame.readUInt32LE(12) / 1000 }),
      };
    case FRAME_TYPES.gateways:
      return { type: 'topology', connectionCount: 0, sender: undefined, gateways: decodeGateways(frame, HEADER_SIZE) };
    case FRAME_TYPES.topology: {
      const [sender, ...gateways] = decodeGateways(frame, TOPOLOGY_HEADER_SIZE);
      return { type: 'topology', connectionCount: frame.readUInt32LE(8), sender, gateways };
    }
    default:
      return { type: 'close' };
  }
}

/** Splits a gateway's byte stream into frames. */
export class FrameReader {
  #bytes: Buffer = Buffer.alloc(0);
  #offset = 0;

  /** Appends received bytes. */
  appendChunk(chunk: Buffer): void {
    const isEmpty = this.#offset === this.#bytes.length;
    this.#bytes = isEmpty ? chunk : Buffer.concat([this.#bytes.subarray(this.#offset), chunk]);
    this.#offset = 0;
  }

  /** Returns the next frame, undefined if it is incomplete, or an error if it is invalid. */
  readFrame(): GatewayFrame | Error | undefined {
    const start = this.#offset;
    if (this.#bytes.length - start < HEADER_SIZE) return undefined;
    const size = this.#bytes.readUInt32LE(start);
    const type = this.#bytes.readUInt8(start + 4);
    if (!isValidHeader(type, size)) return new Error(`invalid frame header with type ${type} and size ${size}`);
    if (this.#bytes.length - start < size) return undefined;
    this.#offset += size;
    try {
      return decodeFrame(this.#bytes.subarray(start, this.#offset));
    } catch (error) {
      return new Error(`invalid frame with type ${type}: ${getErrorMessage(error)}`);
    }
  }
}
