import assert from 'node:assert/strict';
import { once } from 'node:events';
import { type AddressInfo, createServer, type Socket } from 'node:net';
import type { TestContext } from 'node:test';
import { ReplyHasher } from '../../src/checksum.js';
import { REPLY_STATUS_CODES } from '../../src/codes.js';
import { EVENT_SIZE, RESULT_SIZE } from '../../src/events.js';
import { createFrame, FRAME_TYPES } from '../../src/frames.js';
import { waitUntil } from './helpers.js';

const hasher = await ReplyHasher.create();

/** The gateway's end of one connection. The test scripts everything except pongs. */
export class MockConnection {
  /** The outage that pongs report, or undefined to ignore pings. */
  outageMs: number | undefined = 0;
  refreshCount = 0;
  session = 0n;
  readonly frames: Buffer[] = [];

  constructor(readonly socket: Socket) {
    let bytes = Buffer.alloc(0);
    socket.on('error', () => socket.destroy());
    socket.on('data', (chunk: Buffer) => {
      for (bytes = Buffer.concat([bytes, chunk]); bytes.length >= 4 && bytes.length >= bytes.readUInt32LE(0);) {
        const frame = bytes.subarray(0, bytes.readUInt32LE(0));
        bytes = bytes.subarray(frame.length);
        if (frame[4] === FRAME_TYPES.ping) this.#answerPing(frame);
        else this.frames.push(frame);
      }
    });
  }

  /** Waits for the next frame other than a ping, and asserts its type. */
  async readFrame(type: keyof typeof FRAME_TYPES): Promise<Buffer> {
    await waitUntil(`a ${type} frame arrives`, () => this.frames.length > 0);
    const frame = this.frames.shift();
    assert.equal(frame?.[4], FRAME_TYPES[type]);
    return frame;
  }

  /** Waits for the next request, and asserts its sequence and lowest unanswered sequence. */
  async readRequest(sequence: number, lowestUnanswered: number): Promise<Buffer> {
    const frame = await this.readFrame('request');
    assert.deepEqual([frame.readUInt32LE(8), frame.readUInt32LE(16)], [sequence, lowestUnanswered]);
    return frame;
  }

  /** Answers the hello, and returns it. */
  async acceptHello(session = 7n, keepAliveIntervalMs = 0): Promise<Buffer> {
    const hello = await this.readFrame('hello');
    const frame = createFrame(FRAME_TYPES.welcome, 36).fill(0xc1, 8, 24);
    frame.writeBigUInt64LE((this.session = session), 24);
    frame.writeUInt32LE(keepAliveIntervalMs, 32);
    this.socket.write(frame);
    return hello;
  }

  /** Returns a reply with a correct checksum, whose results have the status ok unless editResult changes them. */
  createReply(
    request: Buffer,
    status: keyof typeof REPLY_STATUS_CODES,
    resultCount = (request.length - 24) / EVENT_SIZE,
    editResult?: (result: Buffer, index: number) => void,
  ): Buffer {
    const resultSize = status === 'applied' || status === 'duplicate' ? resultCount * RESULT_SIZE : 0;
    const frame = createFrame(FRAME_TYPES.reply, 24 + resultSize, REPLY_STATUS_CODES[status]);
    request.copy(frame, 8, 8, 16);
    for (let offset = 24; offset < frame.length; offset += RESULT_SIZE) {
      frame[offset] = 1;
      editResult?.(frame.subarray(offset, offset + RESULT_SIZE), (offset - 24) / RESULT_SIZE);
    }
    frame.writeBigUInt64LE(
      hasher.computeChecksum(this.session, request.readUInt32LE(8), request.subarray(24), frame.subarray(24)),
      16,
    );
    return frame;
  }

  sendReply(request: Buffer, status: keyof typeof REPLY_STATUS_CODES = 'applied'): void {
    this.socket.write(this.createReply(request, status));
  }

  /** Names the history that forkNumber forced quorums separate from the first one. */
  sendHistory(forkNumber: number): void {
    const frame = createFrame(FRAME_TYPES.history, 32).fill(0xa0 + forkNumber, 8, 24);
    frame.writeUInt32LE(forkNumber, 28);
    this.socket.write(frame);
  }

  sendError(code: number): void {
    this.socket.end(createFrame(FRAME_TYPES.error, 8, code));
  }

  #answerPing(ping: Buffer): void {
    this.refreshCount += ping.readUInt8(5);
    if (this.outageMs === undefined) return;
    const frame = createFrame(FRAME_TYPES.pong, 12);
    frame.writeUInt32LE(this.outageMs, 8);
    this.socket.write(frame);
  }
}

/** Two loopback listeners that last until the end of a test. */
export class MockGateways {
  readonly addresses: string[] = [];
  readonly #connections: MockConnection[] = [];
  #acceptedCount = 0;

  static async start(context: TestContext): Promise<MockGateways> {
    const gateways = new MockGateways();
    for (let index = 0; index < 2; index++) {
      const server = createServer({ noDelay: true }, (socket) =>
        gateways.#connections.push(new MockConnection(socket)),
      );
      await once(server.listen(0, '127.0.0.1'), 'listening');
      gateways.addresses.push(`127.0.0.1:${(server.address() as AddressInfo).port}`);
      context.after(() => {
        server.close();
        for (const connection of gateways.#connections) connection.socket.destroy();
      });
    }
    return gateways;
  }

  /** Waits for the next connection to either listener. */
  async acceptConnection(): Promise<MockConnection> {
    await waitUntil('the client connects', () => this.#connections.length > this.#acceptedCount);
    return this.#connections[this.#acceptedCount++] as MockConnection;
  }
}
