import type { FrameOfType, Gateway } from '../frames.js';
import type { GatewayEntry } from './directory.js';

/** The I/O of a Connection. Its methods must not call the policy. */
export interface Link {
  sendHello(isStandby: boolean): void;
  /** flags is a combination of PING_FLAGS. */
  sendPing(flags: number): void;
  /** Closes the connection or cancels the dial. It may be called more than once. */
  close(): void;
}

/** One connection: the candidate until its welcome, and then the active or the standby connection. */
export class Connection {
  readonly link: Link;
  state: 'connecting' | 'handshaking' | 'ready' | 'closed' = 'connecting';
  health: 'good' | 'silent' | 'noPrimary' = 'good';
  /** When the last frame arrived or the wait for one began. */
  silenceTime = 0;
  /** When the unanswered ping was sent. */
  pingTime: number | undefined;
  /** Set if the last pong has reported no primary. From then on such a pong is a failure. */
  outageDeadline: number | undefined;
  /** Set by results, or by a welcome that no request has waited for. */
  hasServed = false;
  /** Whether the gateway tells standby connections from working ones. */
  supportsStandby = false;
  /** How the gateway names itself, also behind a load balancer. An older gateway does not. */
  gateway: Gateway | undefined;
  /** The time over which the clients of this gateway spread their optional handshakes. */
  handshakeSpread = 0;
  hasReceivedFrame = false;
  /** Set if the gateway has described another cluster. */
  lineage: FrameOfType<'lineage'> | undefined;

  /** deadline ends the wait for the dial, the welcome or a pong. It is Infinity without such a wait. */
  constructor(
    readonly entry: GatewayEntry,
    public deadline: number,
    dial: (connection: Connection) => Link,
  ) {
    this.link = dial(this);
  }

  /** Returns when the connection will have been silent for delay, or Infinity while a ping is unanswered. */
  getPingDeadline(delay: number): number {
    return this.pingTime === undefined ? this.silenceTime + delay : Infinity;
  }

  endPing(): void {
    this.pingTime = undefined;
    this.deadline = Infinity;
    if (this.health === 'silent') this.health = 'good';
  }

  recordPrimary(): void {
    this.health = 'good';
    this.outageDeadline = undefined;
  }

  /** False once a pong is overdue. */
  isResponsive(now: number): boolean {
    return this.health !== 'silent' && now < this.deadline;
  }

  sharesGateway(other: Connection): boolean {
    if (this.gateway === undefined || other.gateway === undefined) return this.entry === other.entry;
    return this.gateway.address === other.gateway.address;
  }

  close(): void {
    this.state = 'closed';
    this.link.close();
  }
}
