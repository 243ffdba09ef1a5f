import { createNameLookup, ERROR_CODES, FIRST_TRANSIENT_ERROR_CODE, REPLY_STATUS_CODES } from '../codes.js';
import { type FrameOfType, type GatewayFrame, PING_FLAGS } from '../frames.js';
import { Connection, type Link } from './connection.js';
import { Dialer, getHandshakeSpread } from './dialer.js';
import { type GatewayDirectory, type GatewayEntry, PENALTIES } from './directory.js';
import { Hedging } from './hedging.js';
import { RestoreDetector } from './restore.js';
import { applyBackoff, type Jitter, PONG_TIMEOUT_MS, PRIMARY_OUTAGE_TIMEOUT_MS } from './timing.js';

const MAX_OUTAGE_EXPONENT = 3;
/** The number of rounds after which refusals end a client that has been registered. */
const REFUSED_ROUND_COUNT = 2;

const getErrorCodeName = createNameLookup(ERROR_CODES);

/** An error frame. */
export class GatewayError extends Error {
  readonly code: number;

  constructor({ code, text }: FrameOfType<'error'>) {
    super(`${getErrorCodeName(code)}: ${text}`);
    this.code = code;
  }
}

/** The end of an attempt at a gateway that is overloaded, dead or without a primary. */
export class GatewayTimeoutError extends Error {}

/** The session of a ConnectionPolicy. */
export interface PolicyOwner {
  readonly counts: Record<'moveCount' | 'pingCount' | 'dialCount', number>;
  /** Whether a reply or a close frame is expected. */
  readonly isWaiting: boolean;
  readonly isCloseSent: boolean;
  /** When the oldest request without a reply, even if abandoned, was first transmitted on the active connection. */
  readonly lowestStartTime: number | undefined;
  /** Starts to connect. handleConnected or handleLostConnection follows. */
  dial(connection: Connection, isOptional: boolean): Link;
  /** Returns an error if the welcome names another session. */
  acceptWelcome(welcome: FrameOfType<'welcome'>): Error | undefined;
  /** Returns an error if the connection must close. It may instead end the session and this policy. */
  acceptHistory(history: FrameOfType<'history'>, entry: GatewayEntry): Error | undefined;
  /** The pending requests must be sent on the connection that has become active. */
  handleActivation(link: Link): void;
  handleReply(reply: FrameOfType<'reply'>): void;
  handleRequestRefusal(refusal: FrameOfType<'refusal'>): void;
  /** The session has no connection left. */
  handleDisconnection(reason: Error): void;
  /** The cluster has deleted the session, or has refused it with reason. The owner must call finish. */
  handleSessionEnd(reason?: GatewayError): void;
  /** Whether a new client keeps connecting after a refusal while another gateway is down. */
  needsUnanimousRefusal?(): boolean;
  /** The root of each history in which a session was open, or undefined if the cluster ID is configured. */
  readonly usedRoots?: ReadonlySet<number> | undefined;
  /** Every later hello must name this cluster. */
  pinCluster?(clusterId: string): void;
}

/**
 * The connections of one session, without I/O or a clock. docs/internals/client-policy.md explains the rules, and
 * testdata/policy-vectors.json checks that they are those of the Go client.
 */
export class ConnectionPolicy {
  /** active carries the requests, and standby only pings. candidate has no welcome yet. */
  active: Connection | undefined;
  standby: Connection | undefined;
  candidate: Connection | undefined;
  /** The last time that the session's idle timeout was restarted. */
  refreshTime = 0;
  readonly jitter: Jitter;
  readonly hedging: Hedging;
  readonly dialer: Dialer;
  readonly restoreDetector = new RestoreDetector(this);
  #keepAliveInterval = 0;
  #refusal: GatewayError | undefined;
  #isFinished = false;

  /** entry is the gateway of the active connection, or else of the last attempt. */
  constructor(
    readonly owner: PolicyOwner,
    readonly directory: GatewayDirectory,
    public entry: GatewayEntry,
  ) {
    this.jitter = directory.jitter;
    this.hedging = new Hedging(this);
    this.dialer = new Dialer(this, entry);
  }

  /** Whether the active connection is expected to answer requests. */
  get hasService(): boolean {
    return this.active?.health === 'good';
  }

  /** Returns the time of the next runTimers, or Infinity. */
  getNextDeadline(): number {
    if (this.#isFinished) return Infinity;
    const deadline = this.dialer.getDeadline();
    if (this.active === undefined) return deadline;
    return Math.min(deadline, this.hedging.getDeadline(), this.#getPongDeadline(), this.#getRefreshDeadline());
  }

  runTimers(now: number): void {
    if (now < this.getNextDeadline()) return;
    if (this.active !== undefined && now >= this.#getPongDeadline()) this.#handleUnhealthy(now, this.active, 'silent');
    if (this.active !== undefined) this.hedging.runTimers(now);
    if (this.active !== undefined && now >= this.#getRefreshDeadline()) {
      this.refreshTime = now;
      this.sendPing(now, this.active, PING_FLAGS.refreshSession);
    }
    const { candidate, dialer } = this;
    if (now < dialer.getDeadline()) return;
    if (candidate === undefined) dialer.checkConnections(now);
    else if (now < candidate.deadline) this.sendPing(now, candidate, 0);
    else this.handleLostConnection(now, candidate, new GatewayTimeoutError('timeout while connecting to the gateway'));
  }

  /** Precedes the first request of an idle session. */
  startWaiting(now: number): void {
    if (this.active !== undefined) this.active.silenceTime = now;
  }

  /** Closes all connections and stops all timers. */
  finish(): void {
    for (const connection of [this.active, this.standby, this.candidate]) connection?.close();
    this.active = this.standby = this.candidate = undefined;
    this.#isFinished = true;
  }

  dialGateway(now: number, entry: GatewayEntry): void {
    if (this.active === undefined) this.entry = entry;
    this.owner.counts.dialCount++;
    this.candidate = new Connection(entry, now + this.dialer.connectTimeout, (dialed) =>
      this.owner.dial(dialed, this.hasService),
    );
  }

  /** It does nothing while a ping is unanswered, because a connection loses no frame. */
  sendPing(now: number, connection: Connection, flags: number): void {
    if (connection.pingTime !== undefined) return;
    connection.pingTime = now;
    if (connection.state === 'ready') connection.deadline = now + this.jitter.addJitter(PONG_TIMEOUT_MS);
    this.owner.counts.pingCount++;
    connection.link.sendPing(flags);
  }

  needsStandby(now: number): boolean {
    return this.active?.supportsStandby === true && this.#getStandbyPenalty(now, this.standby) !== 0;
  }

  /** Makes connection carry the requests. The cluster applies whichever copy of each it logs first. */
  activateConnection(now: number, connection: Connection): void {
    const previous = this.active;
    if (previous !== undefined || connection === this.standby) this.owner.counts.moveCount++;
    if (connection === this.standby) this.standby = undefined;
    if (connection.entry !== this.entry) this.dialer.recordDeparture(this.entry);
    this.active = connection;
    this.entry = connection.entry;
    connection.health = 'good';
    connection.silenceTime = now;
    this.#keepBetterStandby(now, previous);
    this.dialer.scheduleCheck(now);
    this.owner.handleActivation(connection.link);
  }

  /** Reports that the dial has succeeded. */
  handleConnected(now: number, connection: Connection): void {
    connection.state = 'handshaking';
    connection.silenceTime = now;
    connection.deadline = now + this.dialer.connectTimeout;
    connection.link.sendHello(this.hasService);
  }

  handleFrame(now: number, connection: Connection, frame: GatewayFrame): void {
    connection.silenceTime = now;
    connection.hasReceivedFrame = true;
    if (connection === this.active) connection.endPing(); // Any frame shows that the gateway is alive.
    if (frame.type === 'reply' && connection.state === 'ready') this.#handleReply(connection, frame);
    else if (frame.type === 'refusal' && connection === this.active) this.owner.handleRequestRefusal(frame);
    // The active connection has its own copy.
    else if (frame.type === 'refusal' && connection.state === 'ready') return;
    else if (frame.type === 'welcome' && connection === this.candidate) this.#handleWelcome(now, connection, frame);
    else if (frame.type === 'history') this.#handleHistory(now, connection, frame);
    else if (frame.type === 'lineage' && connection === this.candidate) connection.lineage = frame;
    else if (frame.type === 'pong') this.#handlePong(now, connection, frame);
    else if (frame.type === 'topology') this.#handleTopology(connection, frame);
    else if (frame.type === 'error') this.handleLostConnection(now, connection, new GatewayError(frame));
    else if (frame.type === 'close' && this.owner.isCloseSent) this.owner.handleSessionEnd();
    else this.handleLostConnection(now, connection, new Error(`unexpected ${frame.type} frame`));
  }

  /** Closes a connection in any role that has failed. */
  handleLostConnection(now: number, connection: Connection, reason: Error): void {
    const { dialer } = this;
    this.#removeConnection(connection);
    const code = reason instanceof GatewayError ? reason.code : undefined;
    if (reason instanceof GatewayError && !this.hasService) this.#handleRefusal(connection, reason);
    const isRoundComplete = dialer.recordFailure(connection.entry);
    if (this.#isFinished) return;
    this.restoreDetector.checkRestore(connection);
    if (this.active !== undefined) {
      const wasRefused = !connection.hasServed || code === ERROR_CODES.too_many_connections;
      if (wasRefused && (this.needsStandby(now) || !this.hasService)) dialer.standbyFailureCount++;
      // A dial without an answer says nothing about the gateway after its recovery.
      if (connection.hasServed || code !== undefined) dialer.recordDeparture(connection.entry);
      dialer.scheduleCheck(now);
      if (connection.entry === dialer.preferred && code === undefined) dialer.limitCheckDelay(now);
    } else if (this.standby !== undefined) {
      this.activateConnection(now, this.standby);
    } else if (isRoundComplete && this.#isRefusedByCluster()) {
      this.owner.handleSessionEnd(this.#refusal);
    } else {
      this.entry = connection.entry;
      dialer.scheduleCheck(now);
      this.owner.handleDisconnection(reason);
    }
  }

  #getPongDeadline(): number {
    return this.active === undefined || this.active.health === 'silent' ? Infinity : this.active.deadline;
  }

  /** A pending request refreshes the session before a ping that follows it on the connection could. */
  #getRefreshDeadline(): number {
    const isNeeded = this.#keepAliveInterval > 0 && !this.owner.isWaiting && this.active?.pingTime === undefined;
    return isNeeded ? this.refreshTime + this.#keepAliveInterval : Infinity;
  }

  #handleReply(connection: Connection, reply: FrameOfType<'reply'>): void {
    const hasResults = reply.status === REPLY_STATUS_CODES.applied || reply.status === REPLY_STATUS_CODES.duplicate;
    if (hasResults) {
      connection.hasServed = true;
      connection.recordPrimary();
    }
    // The standby answers the copies from the time when it was active. Only results matter among those.
    if (hasResults || connection === this.active) this.owner.handleReply(reply);
  }

  #handleTopology(connection: Connection, { connectionCount, sender, gateways }: FrameOfType<'topology'>): void {
    connection.supportsStandby = true;
    connection.gateway = sender;
    connection.handshakeSpread = getHandshakeSpread(connectionCount);
    this.directory.learnGateways(gateways, connection.entry, sender);
  }

  #handleHistory(now: number, connection: Connection, history: FrameOfType<'history'>): void {
    const error = this.owner.acceptHistory(history, connection.entry);
    if (error !== undefined) this.handleLostConnection(now, connection, error);
  }

  #handleWelcome(now: number, connection: Connection, welcome: FrameOfType<'welcome'>): void {
    const error = this.owner.acceptWelcome(welcome);
    if (error !== undefined) {
      this.handleLostConnection(now, connection, error);
      return;
    }
    connection.state = 'ready';
    connection.hasServed = this.hasService || !this.owner.isWaiting;
    connection.recordPrimary();
    connection.endPing();
    connection.entry.isVerified = this.directory.hasSeenWelcome = true;
    this.restoreDetector.cancelCheck();
    this.refreshTime = now;
    this.#keepAliveInterval = welcome.keepAliveIntervalMs;
    this.#promoteCandidate(now, connection);
  }

  /** Only now is the connection that the candidate replaces closed. */
  #promoteCandidate(now: number, connection: Connection): void {
    const { dialer } = this;
    this.candidate = undefined;
    const canBeStandby = this.#getStandbyPenalty(now, connection) !== PENALTIES.excluded;
    const shouldReturn = connection.entry === dialer.preferred && connection.entry !== this.entry;
    if (canBeStandby && (this.active?.health === 'noPrimary' || (this.hasService && shouldReturn))) {
      // The probe decides on the move. After an outage of the cluster, the active gateway is about to reply too.
      this.standby?.close();
      this.standby = connection;
      this.hedging.sendProbe(now, { shouldReturn });
    } else if (!this.hasService) {
      this.activateConnection(now, connection);
      return;
    } else if (shouldReturn) {
      dialer.preferred = this.entry; // Both addresses lead to one gateway, or connection cannot be probed.
      connection.close();
    } else {
      this.#keepBetterStandby(now, connection);
    }
    if (this.needsStandby(now)) dialer.standbyFailureCount++;
    else dialer.forgetFailures();
    dialer.scheduleCheck(now);
  }

  #handlePong(now: number, connection: Connection, { outageMs, recentLatencyMs }: FrameOfType<'pong'>): void {
    if (outageMs === 0) connection.recordPrimary();
    else connection.outageDeadline ??= now + this.#drawOutageTimeout(connection, outageMs);
    const isOutageTooLong = now >= (connection.outageDeadline ?? Infinity);
    if (connection === this.candidate && isOutageTooLong && this.directory.countChoices() > 1) {
      this.handleLostConnection(now, connection, new GatewayTimeoutError('the gateway has no contact with a primary'));
    } else if (connection === this.candidate) {
      // The gateway holds the hello until it has a primary and room in its queue.
      connection.pingTime = undefined;
      connection.deadline = now + this.dialer.connectTimeout;
    } else if (connection === this.active && isOutageTooLong && (this.owner.isWaiting || this.#canLeaveWhileIdle())) {
      // An idle session moves too, because this gateway cannot refresh it.
      this.#handleUnhealthy(now, connection, 'noPrimary');
    } else if (connection === this.standby && recentLatencyMs !== undefined && connection.pingTime !== undefined) {
      const roundTrip = now - connection.pingTime;
      connection.endPing();
      // A reply during the standby's outage shows that the cluster has a primary. The next check replaces the standby.
      if (isOutageTooLong && now - this.refreshTime < outageMs / 2) connection.health = 'noPrimary';
      this.hedging.compareGateways(now, roundTrip, recentLatencyMs, outageMs);
    }
  }

  /** After another gateway has failed the outage is probably cluster-wide, and its age is no reason to move. */
  #drawOutageTimeout(connection: Connection, outage: number): number {
    const exponent = connection === this.candidate ? this.dialer.failureCount : 0;
    const timeout = this.jitter.addJitter(applyBackoff(PRIMARY_OUTAGE_TIMEOUT_MS, exponent, MAX_OUTAGE_EXPONENT));
    return exponent === 0 ? timeout - outage : timeout;
  }

  /** Looks for another connection. The active one stays open until then, as it may recover first. */
  #handleUnhealthy(now: number, active: Connection, health: Connection['health']): void {
    if (active.health === health) return;
    active.health = health;
    this.#recordActiveFailure(active);
    this.dialer.recordFailure(active.entry);
    const standby = this.#getReadyStandby();
    if (standby !== undefined) {
      this.activateConnection(now, standby);
    } else {
      this.dialer.scheduleCheck(now);
    }
  }

  #getReadyStandby(): Connection | undefined {
    const { standby } = this;
    return standby?.pingTime === undefined && standby?.outageDeadline === undefined ? standby : undefined;
  }

  #canLeaveWhileIdle(): boolean {
    return this.standby === undefined ? this.directory.countChoices() > 1 : this.#getReadyStandby() !== undefined;
  }

  /** Resets the backoff, unless the gateway has accepted the connection only to fail it. */
  #recordActiveFailure(active: Connection): void {
    if (active.hasServed) this.dialer.forgetFailures();
    active.hasServed = false;
  }

  #removeConnection(connection: Connection): void {
    connection.close();
    if (connection === this.active) {
      this.#recordActiveFailure(connection);
      this.active = undefined;
    }
    if (connection === this.standby) this.standby = undefined;
    if (connection === this.candidate) this.candidate = undefined;
  }

  /** An error about the credential, the cluster, the version or a frame may be one gateway's fault. */
  #handleRefusal(connection: Connection, error: GatewayError): void {
    const isWrongAddress =
      error.code === ERROR_CODES.wrong_cluster &&
      (connection.entry.isLearned || this.restoreDetector.mayBeRestoredGateway(connection));
    if (error.code === ERROR_CODES.session_expired) {
      this.owner.handleSessionEnd(error);
    } else if (error.code < FIRST_TRANSIENT_ERROR_CODE && !isWrongAddress) {
      this.#refusal = error;
      this.dialer.refusalCount++;
    }
  }

  /** It is evaluated after a round in which no gateway has served. */
  #isRefusedByCluster(): boolean {
    const { refusalCount, failureCount, roundCount } = this.dialer;
    if (this.directory.hasSeenWelcome) return roundCount >= REFUSED_ROUND_COUNT && 2 * refusalCount > failureCount;
    this.dialer.refusalCount = 0; // Each round counts alone.
    return refusalCount >= (this.owner.needsUnanimousRefusal?.() ? this.dialer.getRoundSize() : 1);
  }

  /** Rates connection as the standby of the active connection. */
  #getStandbyPenalty(now: number, connection: Connection | undefined): number {
    const { active } = this;
    if (connection?.supportsStandby !== true || active?.supportsStandby !== true) return PENALTIES.excluded;
    if (connection.sharesGateway(active)) return PENALTIES.excluded;
    if (!connection.isResponsive(now) || connection.health === 'noPrimary') return PENALTIES.recentFailure;
    const zone = connection.gateway?.zone ?? '';
    return this.directory.hasSeveralZones && zone !== '' && zone === active.gateway?.zone ? PENALTIES.sameZone : 0;
  }

  /** Closes connection or the standby, or both if neither can be a standby. */
  #keepBetterStandby(now: number, connection: Connection | undefined): void {
    if (this.#getStandbyPenalty(now, connection) < this.#getStandbyPenalty(now, this.standby)) {
      this.standby?.close();
      this.standby = connection;
      return;
    }
    connection?.close();
    if (this.#getStandbyPenalty(now, this.standby) === PENALTIES.excluded) {
      this.standby?.close();
      this.standby = undefined;
    }
  }
}
