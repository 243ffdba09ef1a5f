import { randomBytes, randomInt } from 'node:crypto';
import { parseAddress } from './address.js';
import type { ReplyHasher } from './checksum.js';
import { createNameLookup, ERROR_CODES, REPLY_STATUS_CODES } from './codes.js';
import type { Settings } from './config.js';
import { getErrorMessage, NotAppliedError, OutcomeUnknownError, PacklogError } from './errors.js';
import { decodeResults, EVENT_SIZE, RESULT_SIZE } from './events.js';
import { encodeClose, encodeHello, encodeRequest, type FrameOfType, HELLO_FLAGS } from './frames.js';
import { HistoryTracker } from './history.js';
import { getPriority } from './overload.js';
import type { Connection, Link } from './policy/connection.js';
import { GatewayDirectory, type GatewayEntry } from './policy/directory.js';
import { ConnectionPolicy, GatewayError, GatewayTimeoutError, type PolicyOwner } from './policy/failover.js';
import { Jitter } from './policy/timing.js';
import { SocketLink } from './socket-link.js';
import { type Counts, LatencyHistogram, type Statistics } from './statistics.js';
import type { Result } from './types.js';
import { MAX_TIMEOUT_MS } from './values.js';
import { RequestWindow, WindowEntry } from './window.js';

const SECRET_SIZE = 16;
const REWIND_PAUSE_MS = 2;
const MIN_REFUSAL_PAUSE_MS = 10;
const MAX_REFUSAL_PAUSE_MS = 640;
/** How often connect tries an address at which no gateway of the cluster listens. */
const CONNECT_ROUND_COUNT = 2;
const HEALTH_MESSAGES = {
  good: undefined,
  silent: 'the gateway does not answer pings',
  noPrimary: 'the gateway has no primary',
};

const getReplyStatusName = createNameLookup(REPLY_STATUS_CODES);

function addJitter(delayMs: number): number {
  return delayMs * (1 + Math.random() / 2);
}

/** A pending request, with the function that receives its outcome exactly once. */
export class Request extends WindowEntry {
  constructor(
    events: Buffer,
    timeoutMs: number,
    readonly settle: (outcome: Result[] | PacklogError) => void,
  ) {
    super(events, performance.now(), timeoutMs, getPriority(events, timeoutMs));
  }
}

/** Keeps a session open across connections, replaces it when it expires, and delivers its requests. */
export class Session implements PolicyOwner {
  /** Set once the session accepts no more requests. */
  stopReason: PacklogError | undefined;
  /** Receives undefined for each welcome, and an error when connecting has failed. */
  onConnect: ((error?: PacklogError) => void) | undefined;
  isCloseSent = false;
  readonly usedRoots: Set<number> | undefined;
  readonly counts: Counts = {
    failedCount: 0,
    moveCount: 0,
    resendCount: 0,
    pingCount: 0,
    dialCount: 0,
    historyChangeCount: 0,
  };

  readonly #settings: Settings;
  readonly #hasher: ReplyHasher;
  readonly #latency = new LatencyHistogram();
  readonly #histories = new HistoryTracker();
  #policy: ConnectionPolicy;
  #clusterId: string | undefined;
  #id = 0n;
  #secret = randomBytes(SECRET_SIZE);
  #window = new RequestWindow<Request>(this.counts);
  /** The link of the active connection. */
  #link: SocketLink | undefined;
  #lastFailure: string | undefined;
  /** The consecutive failures that show a wrong address or configuration. */
  #failureCount = 0;
  readonly #failedEntries = new Set<GatewayEntry>();
  #isStopped = false;
  #onStop: (() => void) | undefined;

  #timer: NodeJS.Timeout | undefined;
  #timerDeadline = Infinity;
  /** The last deadline of #timer, which can fire before performance.now has reached it. */
  #minTime = 0;
  #pauseTimer: NodeJS.Timeout | undefined;
  #refusalPauseMs = MIN_REFUSAL_PAUSE_MS;
  /** The last refusal by a limit. It explains the timeout of a request that was submitted before its pause ended. */
  #limitRefusal: { text: string; pauseEndTime: number } | undefined;
  #isFlushScheduled = false;
  /** The start of the resend timeout. */
  #progressTime = 0;

  /** Starts connecting. */
  constructor(settings: Settings, hasher: ReplyHasher) {
    this.#settings = settings;
    this.#hasher = hasher;
    this.#clusterId = settings.clusterId;
    this.usedRoots = settings.clusterId === undefined ? new Set() : undefined;
    const addresses = settings.addresses.map(({ text }) => text);
    const directory = new GatewayDirectory(addresses, !settings.disableDiscovery, new Jitter(Math.random));
    this.#policy = this.#startPolicy(directory, directory.entries[randomInt(addresses.length)] as GatewayEntry);
  }

  /** The number of queued and in-flight requests. */
  get pendingCount(): number {
    return this.#window.pendingCount;
  }

  get isWaiting(): boolean {
    return this.pendingCount + this.#window.load > 0 || this.isCloseSent;
  }

  get lowestStartTime(): number | undefined {
    return this.#window.lowestStartTime;
  }

  getStatistics(): Statistics {
    const { active, standby } = this.#policy;
    return {
      ...this.counts,
      gateway: active?.entry.address,
      transport: active && 'tcp',
      hasStandby: standby !== undefined,
      latency: this.#latency.createCopy(),
    };
  }

  /** Returns the error for a wait that lasted timeoutMs. It names the last connection failure. */
  createTimeoutError(timeoutMs: number): PacklogError {
    const { active, entry } = this.#policy;
    const healthMessage = HEALTH_MESSAGES[active?.health ?? 'good'];
    const failure =
      this.#settings.resolver.describePendingLookup(parseAddress(entry.address).host) ??
      (healthMessage === undefined ? this.#lastFailure : `${entry.address}: ${healthMessage}`);
    const suffix = failure === undefined ? '' : `; last failure: ${failure}`;
    return new PacklogError('timeout', `no reply within ${timeoutMs} ms${suffix}`);
  }

  /** Queues a request. The requests of one event loop iteration share one write. */
  addRequest(request: Request): void {
    if (!this.isWaiting) {
      this.#progressTime = this.#getTime();
      this.#policy.startWaiting(this.#progressTime);
    }
    this.#window.addEntry(request);
    this.#scheduleFlush();
  }

  /** Returns whether the call with barrier has begun its transmissions, and so may continue during close. */
  isActiveBarrier(barrier: symbol | undefined): boolean {
    return !this.#isStopped && barrier !== undefined && barrier === this.#window.activeBarrier;
  }

  /** Lets the requests behind the call with barrier proceed. */
  releaseBarrier(barrier: symbol): void {
    if (this.isActiveBarrier(barrier)) this.#window.activeBarrier = undefined;
    this.#scheduleFlush();
  }

  /** Abandons a pending request, and settles it with its outcome and reason. */
  failRequest(request: Request, { code, message, cause }: PacklogError): void {
    const isTimeout = code === 'timeout' || (cause instanceof Error && cause.name === 'TimeoutError');
    if (code === 'timeout' && this.#limitRefusal && request.submissionTime < this.#limitRefusal.pauseEndTime) {
      [code, message] = ['limit_exceeded', `${this.#limitRefusal.text}: ${message}`];
    }
    this.counts.failedCount++;
    this.#window.recordAbandonment(request, isTimeout);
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
    this.#isStopped = true;
    this.#policy.finish();
    this.#setLink(undefined);
    clearTimeout(this.#timer);
    this.#failAllRequests(reason);
    this.onConnect?.(reason);
    this.#onStop?.();
  }

  dial(connection: Connection, isOptional: boolean): Link {
    return new SocketLink(parseAddress(connection.entry.address), this.#settings, {
      isOptional,
      handleConnected: () => this.#callPolicy((policy, now) => policy.handleConnected(now, connection)),
      handleFrame: (frame) => this.#callPolicy((policy, now) => policy.handleFrame(now, connection, frame)),
      handleFailure: (error) => this.#callPolicy((policy, now) => policy.handleLostConnection(now, connection, error)),
      handleDrain: () => this.#scheduleFlush(),
      encodeHello: (isStandby) => this.#encodeHello(isStandby),
    });
  }

  /** Runs the timers that are due. */
  handleTick(now: number): void {
    if (now >= this.#getResendDeadline()) {
      this.#progressTime = now;
      this.#window.recordResendTimeout();
    }
    this.#policy.runTimers(now);
    this.#scheduleFlush();
  }

  acceptWelcome({ clusterId, session }: FrameOfType<'welcome'>): Error | undefined {
    if (session === 0n || (this.#id !== 0n && session !== this.#id)) {
      return new Error(`the welcome has session ${session}; the hello had ${this.#id}`);
    }
    this.#id = session;
    this.#clusterId = clusterId;
    if (this.#histories.current !== undefined) this.usedRoots?.add(this.#histories.current.root);
    return undefined;
  }

  pinCluster(clusterId: string): void {
    this.#clusterId = clusterId;
  }

  acceptHistory(history: FrameOfType<'history'>, entry: GatewayEntry): Error | undefined {
    const previousId = this.#histories.current?.id ?? history.id;
    const error = this.#histories.adoptHistory(history, this.#policy.hasService);
    if (error !== undefined || previousId === history.id) return error;
    this.counts.historyChangeCount++;
    setImmediate(this.#settings.onHistoryChange, previousId, history.id);
    if (this.#id !== 0n) {
      this.#policy.entry = entry;
      this.#replaceSession(`has ended, because history ${history.id} has replaced history ${previousId}`);
    }
    return undefined;
  }

  handleActivation(link: Link): void {
    this.#setLink(link instanceof SocketLink ? link : undefined);
    this.#progressTime = this.#getTime();
    this.#lastFailure = undefined;
    this.onConnect?.();
  }

  handleDisconnection(reason: Error): void {
    this.#setLink(undefined);
    this.#lastFailure = `${this.#policy.entry.address}: ${getErrorMessage(reason)}`;
    this.#failureCount = this.#isTransientFailure(reason) ? 0 : this.#failureCount + 1;
    if (this.#failureCount === 0) this.#failedEntries.clear();
    else this.#failedEntries.add(this.#policy.entry);
    if (this.#failureCount < CONNECT_ROUND_COUNT * this.#settings.addresses.length) return;
    if (this.#policy.directory.entries.some((entry) => !entry.isLearned && !this.#failedEntries.has(entry))) return;
    const hint = this.#settings.secureContext ? '' : ' (a cluster with TLS needs credentialFile)';
    const message = `every address failed${hint}; last failure: ${this.#lastFailure}`;
    this.onConnect?.(new PacklogError('unreachable', message, { cause: reason }));
  }

  needsUnanimousRefusal(): boolean {
    return this.onConnect === undefined;
  }

  handleSessionEnd(reason?: GatewayError): void {
    if (reason === undefined || this.isCloseSent) {
      this.stop(new PacklogError('closed', 'the client is closed'));
    } else if (reason.code === ERROR_CODES.session_expired) {
      this.#replaceSession();
    } else {
      const isDenied = reason.code === ERROR_CODES.unauthenticated || reason.code === ERROR_CODES.forbidden;
      this.stop(new PacklogError(isDenied ? 'access_denied' : 'incompatible', reason.message));
    }
  }

  handleReply({ status, sequence, checksum, results, queueDelayMs }: FrameOfType<'reply'>): void {
    // While the gateway answers earlier copies, a resend or a refresh would only lengthen its queue.
    const now = this.#getTime();
    this.#progressTime = this.#policy.refreshTime = now;
    const startTime = this.#window.takeAbandonedStartTime(sequence);
    if (startTime !== undefined && results.length > 0) this.#policy.hedging.observeLatency(now, now - startTime);
    this.#window.congestion.releaseAbandonedSlots(now, sequence);
    const request = this.#window.recordReply(sequence);
    if (request === undefined) return;
    switch (status) {
      case REPLY_STATUS_CODES.applied:
      case REPLY_STATUS_CODES.duplicate:
        this.#refusalPauseMs = MIN_REFUSAL_PAUSE_MS;
        this.#window.recordResults(request);
        this.#window.congestion.observeQueueDelay(now, queueDelayMs, this.#window.load);
        this.#policy.hedging.observeLatency(now, now - (request.startTime ?? request.submissionTime));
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

  handleRequestRefusal({ sequence, isForbidden, isOverloaded, retryAfterMs, text }: FrameOfType<'refusal'>): void {
    const now = (this.#progressTime = this.#getTime());
    const { congestion, load } = this.#window;
    const isShed = isOverloaded && retryAfterMs > 0;
    if (isShed) congestion.observeShedding(now, now + addJitter(retryAfterMs), load);
    congestion.releaseAbandonedSlot(sequence);
    this.#window.takeAbandonedStartTime(sequence);
    const request = this.#window.recordRefusal(sequence);
    if (request === undefined) return;
    if (isForbidden || (isShed && request.isSheddable && !request.mayBeApplied)) {
      this.failRequest(request, new PacklogError(isForbidden ? 'forbidden' : 'overloaded', text));
      return;
    }
    if (isOverloaded) {
      // The pause lets the refusals of the rest of the pipeline arrive.
      if (this.#window.resendDroppedEntry(request) && this.#pauseTimer === undefined)
        this.#pauseSending(REWIND_PAUSE_MS);
      return;
    }
    this.#window.resendRefusedEntry(request);
    if (this.#pauseTimer !== undefined) return;
    const pauseMs = this.#pauseSending(Math.max(retryAfterMs, this.#refusalPauseMs));
    this.#limitRefusal = { text, pauseEndTime: this.#progressTime + pauseMs };
    this.#refusalPauseMs = Math.min(2 * this.#refusalPauseMs, MAX_REFUSAL_PAUSE_MS);
  }

  #deliverResults(request: Request, checksum: bigint, results: Buffer): void {
    const eventCount = request.events.length / EVENT_SIZE;
    if (results.length !== eventCount * RESULT_SIZE) {
      this.#rejectReply(request, `has ${results.length / RESULT_SIZE} results for ${eventCount} events`);
    } else if (checksum !== this.#hasher.computeChecksum(this.#id, request.sequence, request.events, results)) {
      this.#rejectReply(request, `has the wrong checksum ${checksum}`);
    } else {
      this.#latency.addLatency(this.#progressTime - request.submissionTime);
      this.#settleRequest(request, decodeResults(results));
    }
  }

  #rejectReply(request: Request, defect: string): void {
    this.failRequest(request, new PacklogError('invalid_reply', `the reply to sequence ${request.sequence} ${defect}`));
  }

  #getTime(): number {
    return Math.max(performance.now(), this.#minTime);
  }

  #callPolicy(action: (policy: ConnectionPolicy, now: number) => void): void {
    action(this.#policy, this.#getTime());
    this.#scheduleFlush();
  }

  #startPolicy(directory: GatewayDirectory, entry: GatewayEntry): ConnectionPolicy {
    const policy = new ConnectionPolicy(this, directory, entry);
    policy.dialGateway(this.#getTime(), entry);
    this.#scheduleFlush();
    return policy;
  }

  /** An overloaded gateway closes connections during the TLS handshake. So does one that expects TLS, without it. */
  #isTransientFailure(reason: Error): boolean {
    if (reason instanceof GatewayError) {
      return reason.code === ERROR_CODES.too_many_connections || reason.code === ERROR_CODES.timeout;
    }
    const { code } = reason as NodeJS.ErrnoException;
    const isClosedByPeer = code === 'ECONNRESET' || code === 'EPIPE';
    return reason instanceof GatewayTimeoutError || (isClosedByPeer && this.#settings.secureContext !== undefined);
  }

  #replaceSession(description = 'has expired'): void {
    const reason = new PacklogError('session_expired', `session ${this.#id} ${description}`);
    this.#failAllRequests(reason);
    this.#policy.finish();
    this.#setLink(undefined);
    this.#id = 0n;
    this.#secret = randomBytes(SECRET_SIZE);
    this.#window = new RequestWindow(this.counts);
    this.#policy = this.#startPolicy(this.#policy.directory, this.#policy.entry);
  }

  #settleRequest(request: Request, outcome: Result[] | PacklogError): void {
    this.#window.removeEntry(request);
    this.#scheduleFlush();
    request.settle(outcome);
  }

  #failAllRequests(reason: PacklogError): void {
    for (const request of this.#window.listEntries()) this.failRequest(request, reason);
  }

  #encodeHello(isStandby: boolean): Buffer {
    const { token, disableStandby } = this.#settings;
    const listFlags = disableStandby ? 0 : HELLO_FLAGS.acceptsGateways | HELLO_FLAGS.acceptsTopology;
    const flags =
      listFlags |
      HELLO_FLAGS.acceptsHistory |
      HELLO_FLAGS.acceptsRefusals |
      HELLO_FLAGS.acceptsLineage |
      (isStandby ? HELLO_FLAGS.standby : 0);
    return encodeHello({ clusterId: this.#clusterId, session: this.#id, secret: this.#secret, token, flags });
  }

  /** The next flush resends the pending requests on link. */
  #setLink(link: SocketLink | undefined): void {
    clearTimeout(this.#pauseTimer);
    this.#pauseTimer = undefined;
    this.#link = link;
    this.isCloseSent = false;
    this.#window.recordDisconnect();
  }

  #getResendDeadline(): number {
    const isRunning = this.#link !== undefined && this.pendingCount + this.#window.load > 0;
    return isRunning ? this.#progressTime + this.#window.resendTimeoutMs : Infinity;
  }

  /** The timer only moves earlier, so a busy client rarely touches it. */
  #armTimer(now: number): void {
    const deadline = Math.min(
      this.#policy.getNextDeadline(),
      this.#getResendDeadline(),
      this.#window.getQueueDeadline(now),
      now + MAX_TIMEOUT_MS - 1,
    );
    if (this.#isStopped || deadline >= this.#timerDeadline) return;
    clearTimeout(this.#timer);
    this.#timerDeadline = deadline;
    // An immediate follows the reading of the sockets, so a busy process does not take an unread reply for a late one.
    this.#timer = setTimeout(
      () => {
        this.#timerDeadline = Infinity;
        this.#minTime = Math.max(this.#getTime(), deadline);
        setImmediate(() => this.handleTick(this.#minTime));
      },
      Math.max(deadline - now, 1),
    );
  }

  /** Returns the duration of the pause, which includes jitter. */
  #pauseSending(delayMs: number): number {
    clearTimeout(this.#pauseTimer);
    const pauseMs = addJitter(delayMs);
    this.#pauseTimer = setTimeout(() => {
      this.#pauseTimer = undefined;
      this.#flushRequests();
    }, pauseMs);
    return pauseMs;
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
    if (this.#isStopped) return;
    const link = this.#link;
    const now = this.#getTime();
    let overloadError: PacklogError | undefined;
    for (const request of this.#window.selectOverdueEntries(now)) {
      overloadError ??= new PacklogError(
        'overloaded',
        'the cluster is overloaded, so the client has not sent the request',
      );
      this.failRequest(request, overloadError);
    }
    if (this.pendingCount === 0 && this.stopReason !== undefined) {
      // A closing client does not reconnect only to delete its session, which expires by itself.
      if (link === undefined) this.stop(this.stopReason);
      else if (!this.isCloseSent) link.writeBytes(encodeClose());
      this.isCloseSent = true;
    } else if (this.#pauseTimer === undefined && link?.isWritable === true) {
      for (const request of this.#window.selectEntriesToShed()) {
        this.failRequest(
          request,
          new PacklogError('queue_full', 'a confirm, an extend or a release is overdue behind it'),
        );
      }
      const failRequest = (request: Request) => this.failRequest(request, this.createTimeoutError(request.timeoutMs));
      const frames = this.#window.takeTransmissions(now, failRequest).map(encodeRequest);
      if (frames.length > 0) link.writeBytes(Buffer.concat(frames));
    }
    this.#armTimer(now);
  }
}
