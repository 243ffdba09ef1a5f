import { randomBytes } from 'node:crypto';
import type { ReplyHasher } from './checksum.js';
import { createNameLookup, ERROR_CODES, FIRST_TRANSIENT_ERROR_CODE, REPLY_STATUS_CODES } from './codes.js';
import type { Address, Settings } from './config.js';
import { Connection, type ConnectionHandler } from './connection.js';
import { GatewayDirectory } from './directory.js';
import { getErrorMessage, NotAppliedError, OutcomeUnknownError, PacklogError } from './errors.js';
import { decodeResults, EVENT_SIZE, RESULT_SIZE } from './events.js';
import { FailoverPolicy } from './failover.js';
import {
  encodeClose,
  encodeHello,
  encodeRequest,
  type FrameOfType,
  type GatewayFrame,
  HELLO_FLAGS,
  PING_FLAGS,
} from './frames.js';
import { type Comparison, HedgingPolicy } from './hedging.js';
import { Standby, type StandbyOwner } from './standby.js';
import type { Result } from './types.js';
import { RequestWindow, WindowEntry } from './window.js';

const SECRET_SIZE = 16;
const REWIND_PAUSE_MS = 2;
const MAX_RETRY_DELAY_MS = 5000;
/** The silence after a ping from which a session without a standby connection opens one. */
const MIN_SILENCE_FOR_CONNECT_MS = 15;

const getReplyStatusName = createNameLookup(REPLY_STATUS_CODES);
const getErrorCodeName = createNameLookup(ERROR_CODES);

/** A pending request, with the function that receives its outcome exactly once. */
export class Request extends WindowEntry {
  constructor(
    events: Buffer,
    readonly settle: (outcome: Result[] | PacklogError) => void,
  ) {
    super(events);
  }
}

/** Keeps a session open across connections, replaces it when it expires, and delivers its requests. */
export class Session implements ConnectionHandler, StandbyOwner {
  /** Set once the session accepts no more requests. */
  stopReason: PacklogError | undefined;
  /** Receives undefined for each welcome, and an error when connecting has failed. */
  onConnect: ((error?: PacklogError) => void) | undefined;

  readonly #settings: Settings;
  readonly #hasher: ReplyHasher;
  readonly #directory: GatewayDirectory;
  readonly #failover: FailoverPolicy;
  readonly #hedging = new HedgingPolicy();
  readonly #standby: Standby;
  #clusterId: string | undefined;
  #id = 0n;
  #secret = randomBytes(SECRET_SIZE);
  #window = new RequestWindow<Request>();
  #connection: Connection | undefined;
  #phase: 'connecting' | 'ready' | 'closing' | 'stopped' = 'connecting';
  #lastFailure: string | undefined;
  #onStop: (() => void) | undefined;

  #reconnectTimer: NodeJS.Timeout | undefined;
  #pauseTimer: NodeJS.Timeout | undefined;
  #probeTimer: NodeJS.Timeout | undefined;
  /** When #probeTimer fires, or Infinity. */
  #probeTime = Infinity;
  /** When the session last stayed with a gateway despite its outage. */
  #stayTime = 0;
  #isFlushScheduled = false;
  #keepAliveIntervalMs = 0;
  /** The last welcome, reply or refresh ping. */
  #refreshTime = 0;
  /** The start of the resend timeout. */
  #progressTime = 0;

  /** Starts connecting. */
  constructor(settings: Settings, hasher: ReplyHasher) {
    this.#settings = settings;
    this.#hasher = hasher;
    this.#clusterId = settings.clusterId;
    this.#directory = new GatewayDirectory(settings.addresses);
    this.#failover = new FailoverPolicy(this.#directory);
    this.#standby = new Standby(this, this.#directory);
    this.#openConnection();
  }

  /** The number of queued and in-flight requests. */
  get pendingCount(): number {
    return this.#window.pendingCount;
  }

  get id(): bigint {
    return this.#id;
  }

  get activeAddress(): Address {
    return this.#failover.address;
  }

  get isLate(): boolean {
    return this.#requestAge >= this.#hedging.lateAge;
  }

  get #requestAge(): number {
    const startTime = this.#window.lowestStartTime;
    return startTime === undefined ? 0 : performance.now() - startTime;
  }

  /** Returns the error for a wait that lasted timeoutMs. It names the last connection failure. */
  createTimeoutError(timeoutMs: number): PacklogError {
    const failure = this.#settings.resolver.describePendingLookup(this.#failover.address.host) ?? this.#lastFailure;
    const suffix = failure === undefined ? '' : `; last failure: ${failure}`;
    return new PacklogError('timeout', `no reply within ${timeoutMs} ms${suffix}`);
  }

  /** Queues a request. The requests of one event loop iteration share one write. */
  addRequest(request: Request): void {
    if (this.pendingCount === 0) this.#progressTime = performance.now();
    this.#window.addEntry(request);
    this.#scheduleFlush();
  }

  /** Abandons a pending request, and settles it with its outcome and reason. */
  failRequest(request: Request, { code, message, cause }: PacklogError): void {
    this.#settleRequest(
      request,
      request.mayBeApplied
        ? new OutcomeUnknownError(code, `outcome unknown: ${message}`, { cause })
        : new NotAppliedError(code, `not applied: ${message}`, { cause }),
    );
  }

  /** Waits up to timeoutMs for the pending requests and the deletion of the session, then stops. Call it once. */
  async close(timeoutMs: number): Promise<void> {
    if (this.stopReason !== undefined) return;
    const reason = (this.stopReason = new PacklogError('closed', 'the client is closed'));
    const timer = setTimeout(() => this.stop(reason), timeoutMs);
    this.#scheduleFlush();
    await new Promise<void>((resolve) => (this.#onStop = resolve));
    clearTimeout(timer);
  }

  /** Fails the pending requests with reason, and releases the socket and all timers. */
  stop(reason: PacklogError): void {
    this.stopReason = reason;
    this.#dropConnection();
    this.#standby.close();
    this.#phase = 'stopped';
    this.#failAllRequests(reason);
    this.onConnect?.(reason);
    this.#onStop?.();
  }

  isAwaitingFrame(): boolean {
    return this.#phase !== 'ready' || this.pendingCount > 0;
  }

  handleDrain(): void {
    this.#scheduleFlush();
  }

  handleFailure(error: Error): void {
    if (this.#phase === 'closing' && this.stopReason !== undefined) {
      this.stop(this.stopReason);
      return;
    }
    this.#lastFailure = `${this.#failover.address.text}: ${getErrorMessage(error)}`;
    this.#dropConnection();
    if (this.#standby.isUsable) {
      this.#activateStandby();
      return;
    }
    this.#standby.close();
    this.#reconnectTimer = setTimeout(() => this.#openConnection(), this.#failover.recordFailure());
    this.#scheduleFlush();
    if (this.#failover.isExhausted) {
      const hint = this.#settings.secureContext ? '' : ' (a cluster with TLS needs credentialFile)';
      const message = `every address failed twice${hint}; last failure: ${this.#lastFailure}`;
      this.onConnect?.(new PacklogError('unreachable', message, { cause: error }));
    }
  }

  handleTick(now: number): void {
    if (this.#phase !== 'ready') return;
    if (!this.isLate) this.#standby.maintainConnection(now);
    // A pending request refreshes the session before a ping that follows it on the connection could.
    if (this.pendingCount === 0) {
      if (this.#keepAliveIntervalMs === 0 || now - this.#refreshTime < this.#keepAliveIntervalMs) return;
      this.#refreshTime = now;
      this.#connection?.sendPing(PING_FLAGS.refreshSession);
    } else if (now - this.#progressTime >= this.#window.resendTimeoutMs) {
      this.#progressTime = now;
      this.#window.recordResendTimeout();
      this.#scheduleFlush();
    }
  }

  handleFrame(frame: GatewayFrame): void {
    const phase = this.#phase;
    if (frame.type === 'error') this.#handleError(frame);
    else if (frame.type === 'pong') this.#handlePong(frame);
    else if (frame.type === 'gateways') this.#handleGateways(frame);
    else if (frame.type === 'welcome' && phase === 'connecting') this.#handleWelcome(frame);
    else if (frame.type === 'reply' && phase !== 'connecting') this.handleReply(frame);
    else if (frame.type === 'refusal' && phase !== 'connecting') this.#handleRefusal(frame);
    else if (frame.type === 'close' && phase === 'closing' && this.stopReason !== undefined) this.stop(this.stopReason);
    else this.handleFailure(new Error(`unexpected ${frame.type} frame`));
  }

  openStandbyConnection(address: Address): Connection {
    return new Connection(address, this.#settings, this.#encodeHello(HELLO_FLAGS.standby), this.#standby);
  }

  compareGateways(pong: Omit<Comparison, 'requestAge' | 'inFlightCount'>): void {
    const { inFlightCount } = this.#window;
    const comparison = { ...pong, requestAge: this.#requestAge, inFlightCount };
    if (this.#phase !== 'ready') return;
    if (this.#hedging.decideMove(comparison)) this.#activateStandby();
    // With a raised usual latency nothing is late, also if only the standby gateway recovers.
    else if (this.#hedging.hasFoundSlowStandby) this.#standby.scheduleRecheck();
  }

  /** Resends the pending requests on the standby connection. The cluster applies the copy that it logs first. */
  #activateStandby(): void {
    const [connection, address] = this.#standby.exchangeConnection(this.#connection);
    this.#connection = undefined;
    this.#dropConnection();
    connection.handler = this;
    this.#connection = connection;
    this.#failover.address = address;
    this.#startSending();
  }

  #startSending(): void {
    this.#phase = 'ready';
    this.#failover.recordWelcome();
    this.#hedging.recordConnection();
    this.#progressTime = performance.now();
    this.#lastFailure = undefined;
    this.#scheduleFlush();
  }

  /** The timer only moves earlier, so a busy client rarely touches it. */
  #armProbeTimer(): void {
    const startTime = this.#window.lowestStartTime;
    if (startTime === undefined || this.#settings.disableStandby) return;
    const probeTime = this.#hedging.getProbeTime(startTime);
    if (probeTime >= this.#probeTime) return;
    clearTimeout(this.#probeTimer);
    this.#probeTime = probeTime;
    this.#probeTimer = setTimeout(() => this.#handleProbeTimer(), Math.max(probeTime - performance.now(), 1));
  }

  #handleProbeTimer(): void {
    const now = performance.now();
    this.#probeTime = Infinity;
    if (now >= this.#hedging.getProbeTime(this.#window.lowestStartTime ?? Infinity)) {
      this.#hedging.recordProbe(now, this.#requestAge);
      if (this.#standby.canOpen) this.#openStandbyIfSilent();
      else this.#standby.sendPing();
    }
    this.#armProbeTimer();
  }

  /** A handshake is expensive, so it needs evidence that the gateway is at fault. */
  #openStandbyIfSilent(): void {
    const pingAgeMs = this.#connection?.pingAgeMs;
    if (pingAgeMs === undefined) this.#connection?.sendPing(0);
    else if (pingAgeMs >= MIN_SILENCE_FOR_CONNECT_MS + this.#hedging.lateAge) this.#standby.replaceConnection();
  }

  #handleGateways({ addresses }: FrameOfType<'gateways'>): void {
    try {
      const texts = this.#settings.disableDiscovery ? [] : addresses;
      this.#standby.recordGateways(this.#directory.learnGateways(texts, this.activeAddress));
    } catch (error) {
      this.handleFailure(new Error(`invalid gateways frame: ${getErrorMessage(error)}`));
    }
  }

  #handleWelcome({ clusterId, session, keepAliveIntervalMs }: FrameOfType<'welcome'>): void {
    const isResumption = this.#id !== 0n;
    if (session === 0n || (isResumption && session !== this.#id)) {
      this.handleFailure(new Error(`the welcome has session ${session}; the hello had ${this.#id}`));
      return;
    }
    this.#id = session;
    this.#clusterId = clusterId;
    this.#keepAliveIntervalMs = keepAliveIntervalMs;
    this.#recordProgress();
    this.#startSending();
    this.onConnect?.();
  }

  handleReply({ status, sequence, checksum, results }: FrameOfType<'reply'>): void {
    // While the gateway answers earlier copies, a resend or a refresh would only lengthen its queue.
    this.#recordProgress();
    const request = this.#window.recordReply(sequence);
    if (request === undefined) return;
    switch (status) {
      case REPLY_STATUS_CODES.applied:
      case REPLY_STATUS_CODES.duplicate:
        this.#window.recordResults(request);
        this.#recordLatency(request);
        this.#deliverResults(request, checksum, results);
        break;
      case REPLY_STATUS_CODES.gap:
      case REPLY_STATUS_CODES.busy:
      case REPLY_STATUS_CODES.malformed:
        if (this.#window.requestResend(request, status === REPLY_STATUS_CODES.busy))
          this.#pauseSending(REWIND_PAUSE_MS);
        break;
      case REPLY_STATUS_CODES.unknown_session:
        this.#replaceSession();
        break;
      default:
        this.#rejectReply(request, `has the status ${getReplyStatusName(status)}`);
    }
  }

  #recordLatency({ startTime }: Request): void {
    const now = this.#progressTime;
    if (startTime !== undefined && this.#hedging.recordLatency(now, now - startTime)) this.#standby.sendPing();
  }

  #deliverResults(request: Request, checksum: bigint, results: Buffer): void {
    const eventCount = request.events.length / EVENT_SIZE;
    if (results.length !== eventCount * RESULT_SIZE) {
      this.#rejectReply(request, `has ${results.length / RESULT_SIZE} results for ${eventCount} events`);
    } else if (checksum !== this.#hasher.computeChecksum(this.#id, request.sequence, request.events, results)) {
      this.#rejectReply(request, `has the wrong checksum ${checksum}`);
    } else {
      this.#settleRequest(request, decodeResults(results));
    }
  }

  #rejectReply(request: Request, defect: string): void {
    this.failRequest(request, new PacklogError('invalid_reply', `the reply to sequence ${request.sequence} ${defect}`));
  }

  #handleRefusal({ sequence, epoch, retryDelayMs }: FrameOfType<'refusal'>): void {
    if (this.#window.recordRefusal(sequence, epoch)) this.#pauseSending(Math.min(retryDelayMs, MAX_RETRY_DELAY_MS));
  }

  #handlePong({ outageMs }: FrameOfType<'pong'>): void {
    if (outageMs === 0 || this.#connection === undefined) return;
    const error = new Error(`the gateway has had no primary for ${outageMs} ms`);
    this.#lastFailure = `${this.#failover.address.text}: ${error.message}`;
    const now = performance.now();
    if (!this.#failover.recordOutage(outageMs, now - Math.max(this.#connection.startTime, this.#stayTime))) return;
    this.#stayTime = now;
    if (!this.#standby.stayThroughOutage(!this.#failover.hasRepeatedOutage)) this.handleFailure(error);
  }

  #handleError({ code, text }: FrameOfType<'error'>): void {
    const message = `${getErrorCodeName(code)}: ${text}`;
    const isWrongAddress = code === ERROR_CODES.wrong_cluster && this.#directory.isLearned(this.activeAddress);
    if (code >= FIRST_TRANSIENT_ERROR_CODE || isWrongAddress) {
      this.handleFailure(new Error(message));
    } else if (code === ERROR_CODES.session_expired) {
      this.#replaceSession();
    } else {
      const isDenied = code === ERROR_CODES.unauthenticated || code === ERROR_CODES.forbidden;
      this.stop(
        new PacklogError(isDenied ? 'access_denied' : 'incompatible', `${this.#failover.address.text}: ${message}`),
      );
    }
  }

  #replaceSession(): void {
    const reason = new PacklogError('session_expired', `session ${this.#id} has expired`);
    this.#failAllRequests(reason);
    this.#standby.close();
    this.#id = 0n;
    this.#secret = randomBytes(SECRET_SIZE);
    this.#window = new RequestWindow();
    this.handleFailure(reason);
  }

  #recordProgress(): void {
    this.#progressTime = this.#refreshTime = performance.now();
    this.#lastFailure = undefined;
  }

  #settleRequest(request: Request, outcome: Result[] | PacklogError): void {
    this.#window.removeEntry(request);
    this.#scheduleFlush();
    request.settle(outcome);
  }

  #failAllRequests(reason: PacklogError): void {
    for (const request of this.#window.listEntries()) this.failRequest(request, reason);
  }

  #encodeHello(roleFlags: number): Buffer {
    const { token, disableStandby } = this.#settings;
    const flags = disableStandby ? roleFlags : roleFlags | HELLO_FLAGS.acceptsGateways;
    return encodeHello({ clusterId: this.#clusterId, session: this.#id, secret: this.#secret, token, flags });
  }

  #openConnection(): void {
    this.#connection = new Connection(this.#failover.address, this.#settings, this.#encodeHello(0), this);
  }

  #dropConnection(): void {
    this.#connection?.destroy();
    clearTimeout(this.#reconnectTimer);
    clearTimeout(this.#pauseTimer);
    clearTimeout(this.#probeTimer);
    this.#probeTime = Infinity;
    this.#connection = this.#pauseTimer = undefined;
    this.#phase = 'connecting';
    this.#window.recordDisconnect();
  }

  #pauseSending(delayMs: number): void {
    clearTimeout(this.#pauseTimer);
    const jitterMs = (Math.random() * delayMs) / 2;
    this.#pauseTimer = setTimeout(() => {
      this.#pauseTimer = undefined;
      this.#flushRequests();
    }, delayMs + jitterMs);
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    setImmediate(() => {
      this.#isFlushScheduled = false;
      this.#flushRequests();
    });
  }

  #flushRequests(): void {
    const isDrained = this.pendingCount === 0;
    // A closing client does not reconnect only to delete its session, which expires by itself.
    if (this.#phase === 'connecting' && isDrained && this.stopReason !== undefined) this.stop(this.stopReason);
    if (this.#phase !== 'ready' || this.#connection === undefined) return;
    if (isDrained && this.stopReason !== undefined) {
      this.#phase = 'closing';
      this.#connection.writeBytes(encodeClose());
    } else if (this.#pauseTimer === undefined && this.#connection.isWritable) {
      const frames = this.#window.takeTransmissions(performance.now()).map(encodeRequest);
      if (frames.length > 0) this.#connection.writeBytes(Buffer.concat(frames));
    }
    this.#armProbeTimer();
  }
}
