import type { Socket } from 'node:net';
import { connect as connectTls } from 'node:tls';
import type { Address } from './address.js';
import type { Settings } from './config.js';
import { Dial } from './dial.js';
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
  readonly #dial: Dial;
  #socket: Socket | undefined;
  readonly #reader = new FrameReader();
  #isClosed = false;

  /** Starts to connect. */
  constructor(address: Address, settings: Settings, handler: LinkHandler) {
    this.#handler = handler;
    this.#dial = new Dial(
      address,
      settings.resolver,
      (socket) => this.#adoptSocket(socket, settings),
      (error) => this.#reportFailure(error),
    );
  }

  #adoptSocket(socket: Socket, settings: Settings): void {
    const handler = this.#handler;
    const protocols = handler.isOptional ? { ALPNProtocols: [STANDBY_PROTOCOL] } : {};
    socket.setNoDelay(true);
    this.#socket = settings.secureContext
      ? connectTls({ socket, ...protocols, ...createTlsOptions(settings) })
      : socket;
    this.#socket
      .once('secureConnect', () => handler.handleConnected())
      .on('data', (chunk: Buffer) => this.#readFrames(chunk))
      .on('drain', () => handler.handleDrain())
      .on('error', (error) => this.#reportFailure(error))
      .on('close', () => {
        this.#reportFailure(Object.assign(new Error('the gateway closed the connection'), { code: 'ECONNRESET' }));
      });
    if (!settings.secureContext) handler.handleConnected();
  }

  /** False while the send buffer is full. handleDrain follows. */
  get isWritable(): boolean {
    return this.#socket?.writableNeedDrain === false;
  }

  /** Sends whole frames. */
  writeBytes(bytes: Buffer): void {
    this.#socket?.write(bytes);
  }

  sendHello(isStandby: boolean): void {
    this.writeBytes(this.#handler.encodeHello(isStandby));
  }

  sendPing(flags: number): void {
    this.writeBytes(encodePing(flags));
  }

  close(): void {
    this.#isClosed = true;
    this.#dial.cancelAttempts();
    this.#socket?.destroy();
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
