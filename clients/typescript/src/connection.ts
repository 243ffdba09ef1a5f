import { connect as connectTcp, type Socket } from 'node:net';
import { checkServerIdentity, connect as connectTls, type PeerCertificate } from 'node:tls';
import type { Address, Settings } from './config.js';
import { encodePing, FrameReader, type GatewayFrame } from './frames.js';
import type { Resolver } from './resolver.js';

const SERVER_NAME = 'node.packlog.internal';
const TICK_INTERVAL_MS = 100;
/** Precedes CONNECT_TIMEOUT_MS. It is longer than the 5 s after which a resolver asks its second name server. */
const LOOKUP_TIMEOUT_MS = 8000;
const CONNECT_TIMEOUT_MS = 3000;
const PING_DELAY_MS = 500;
const PING_TIMEOUT_MS = 1500;

/** Receives the events of a Connection, until it is destroyed. */
export interface ConnectionHandler {
  handleFrame(frame: GatewayFrame): void;
  /** The socket accepts writes again. */
  handleDrain?(): void;
  handleFailure(error: Error): void;
  /** Runs periodically once the socket is connected. */
  handleTick?(now: number): void;
  /** Whether a frame is expected, which makes silence a reason to ping. */
  isAwaitingFrame(): boolean;
}

function checkCertificate(certificate: PeerCertificate, revocations: Settings['revocations']): Error | undefined {
  if (revocations?.isRevoked(certificate)) {
    return new Error(`the certificate of ${String(certificate.subject.CN)} is revoked`);
  }
  return checkServerIdentity(SERVER_NAME, certificate);
}

/** One TCP or TLS connection to a gateway, with its framing and liveness check. */
export class Connection {
  /** The time of the connection attempt, from performance.now. */
  readonly startTime = performance.now();
  /** It changes with the role of the connection. */
  handler: ConnectionHandler;
  readonly #host: string;
  readonly #resolver: Resolver;
  readonly #socket: Socket;
  readonly #reader = new FrameReader();
  readonly #tickTimer = setInterval(() => this.#checkLiveness(), TICK_INTERVAL_MS);
  /** The end of the lookup, or startTime. */
  #dialTime = this.startTime;
  #isConnected = false;
  #isDestroyed = false;
  #silenceStartTime = 0;
  #pingTime: number | undefined;

  /** Connects, and sends hello once the gateway's certificate is verified. */
  constructor(
    { host, port }: Address,
    { secureContext, revocations, resolver }: Settings,
    hello: Buffer,
    handler: ConnectionHandler,
  ) {
    this.handler = handler;
    this.#host = host;
    this.#resolver = resolver;
    const target = { host, port, lookup: resolver.lookUp, autoSelectFamily: true };
    this.#socket = secureContext
      ? connectTls({
          ...target,
          secureContext,
          servername: SERVER_NAME,
          rejectUnauthorized: true,
          checkServerIdentity: (_name, certificate) => checkCertificate(certificate, revocations),
        })
      : connectTcp(target);
    this.#socket
      .setNoDelay(true)
      .once('lookup', () => (this.#dialTime = performance.now()))
      .once(secureContext ? 'secureConnect' : 'connect', () => {
        this.#isConnected = true;
        this.#silenceStartTime = performance.now();
        this.writeBytes(hello);
      })
      .on('data', (chunk: Buffer) => this.#readFrames(chunk))
      .on('drain', () => this.handler.handleDrain?.())
      .on('error', (error) => this.#reportFailure(error))
      .on('close', () => this.#reportFailure(new Error('the gateway closed the connection')));
  }

  /** False while the send buffer is full. handleDrain follows. */
  get isWritable(): boolean {
    return !this.#socket.writableNeedDrain;
  }

  /** The time since the unanswered ping in ms, or undefined without one. */
  get pingAgeMs(): number | undefined {
    return this.#pingTime === undefined ? undefined : performance.now() - this.#pingTime;
  }

  /** Sends whole frames. */
  writeBytes(bytes: Buffer): void {
    this.#socket.write(bytes);
  }

  /** Sends a ping. The connection fails unless a frame follows in time. */
  sendPing(flags: number): void {
    this.#pingTime ??= performance.now();
    this.writeBytes(encodePing(flags));
  }

  /** Closes the socket without calling the handler. */
  destroy(): void {
    this.#isDestroyed = true;
    clearInterval(this.#tickTimer);
    this.#socket.destroy();
  }

  #reportFailure(error: Error): void {
    if (this.#isDestroyed) return;
    this.destroy();
    this.handler.handleFailure(error);
  }

  #readFrames(chunk: Buffer): void {
    this.#silenceStartTime = performance.now();
    this.#pingTime = undefined;
    this.#reader.appendChunk(chunk);
    while (!this.#isDestroyed) {
      const frame = this.#reader.readFrame();
      if (frame === undefined) return;
      if (frame instanceof Error) this.#reportFailure(frame);
      else this.handler.handleFrame(frame);
    }
  }

  #checkLiveness(): void {
    const now = performance.now();
    if (!this.#isConnected) {
      const pendingLookup = this.#resolver.describePendingLookup(this.#host);
      if (pendingLookup !== undefined) {
        if (now - this.startTime >= LOOKUP_TIMEOUT_MS) this.#reportFailure(new Error(pendingLookup));
      } else if (now - this.#dialTime >= CONNECT_TIMEOUT_MS) {
        this.#reportFailure(new Error(`not connected within ${CONNECT_TIMEOUT_MS} ms`));
      }
      return;
    }
    if (this.#pingTime === undefined) {
      if (!this.handler.isAwaitingFrame()) this.#silenceStartTime = now;
      else if (now - this.#silenceStartTime >= PING_DELAY_MS) this.sendPing(0);
    } else if (now - this.#pingTime >= PING_TIMEOUT_MS) {
      this.#reportFailure(new Error(`no frame within ${PING_TIMEOUT_MS} ms after a ping`));
      return;
    }
    this.handler.handleTick?.(now);
  }
}
