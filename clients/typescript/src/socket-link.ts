import { connect as connectTcp, type Socket } from 'node:net';
import { connect as connectTls } from 'node:tls';
import type { Address } from './address.js';
import type { Settings } from './config.js';
import { encodePing, FrameReader, type GatewayFrame } from './frames.js';
import type { Link } from './policy/connection.js';
import { createTlsOptions } from './tls.js';

/** A gateway computes a handshake that offers this protocol after those of clients without service. */
const STANDBY_PROTOCOL = 'packlog-standby';

/** Receives the events of a SocketLink, until it is closed. */
export interface LinkHandler {
  /** Whether the session has service without this connection. */
  isOptional: boolean;
  /** The gateway's certificate, if any, is verified. */
  handleConnected(): void;
  handleFrame(frame: GatewayFrame): void;
  /** The socket accepts writes again. */
  handleDrain(): void;
  handleFailure(error: Error): void;
  encodeHello(isStandby: boolean): Buffer;
}

/** One TCP or TLS connection to a gateway, with its framing. */
export class SocketLink implements Link {
  readonly #handler: LinkHandler;
  readonly #socket: Socket;
  readonly #reader = new FrameReader();
  #isClosed = false;

  /** Starts to connect. */
  constructor({ host, port }: Address, settings: Settings, handler: LinkHandler) {
    const { secureContext, resolver } = settings;
    this.#handler = handler;
    const target = { host, port, lookup: resolver.lookUp, autoSelectFamily: true };
    const protocols = handler.isOptional ? { ALPNProtocols: [STANDBY_PROTOCOL] } : {};
    this.#socket = secureContext
      ? connectTls({ ...target, ...protocols, ...createTlsOptions(settings) })
      : connectTcp(target);
    this.#socket
      .setNoDelay(true)
      .once(secureContext ? 'secureConnect' : 'connect', () => handler.handleConnected())
      .on('data', (chunk: Buffer) => this.#readFrames(chunk))
      .on('drain', () => handler.handleDrain())
      .on('error', (error) => this.#reportFailure(error))
      .on('close', () => {
        this.#reportFailure(Object.assign(new Error('the gateway closed the connection'), { code: 'ECONNRESET' }));
      });
  }

  /** False while the send buffer is full. handleDrain follows. */
  get isWritable(): boolean {
    return !this.#socket.writableNeedDrain;
  }

  /** Sends whole frames. */
  writeBytes(bytes: Buffer): void {
    this.#socket.write(bytes);
  }

  sendHello(isStandby: boolean): void {
    this.writeBytes(this.#handler.encodeHello(isStandby));
  }

  sendPing(flags: number): void {
    this.writeBytes(encodePing(flags));
  }

  close(): void {
    this.#isClosed = true;
    this.#socket.destroy();
  }

  #reportFailure(error: Error): void {
    if (this.#isClosed) return;
    this.close();
    this.#handler.handleFailure(error);
  }

  #readFrames(chunk: Buffer): void {
    this.#reader.appendChunk(chunk);
    while (!this.#isClosed) {
      const frame = this.#reader.readFrame();
      if (frame === undefined) return;
      if (frame instanceof Error) this.#reportFailure(frame);
      else this.#handler.handleFrame(frame);
    }
  }
}
