import { type GatewayEntry, MAX_ROUND_SIZE, PENALTIES } from './directory.js';
import type { ConnectionPolicy } from './failover.js';
import { applyBackoff, CHECK_INTERVAL_MS, CONNECT_TIMEOUT_MS, PING_DELAY_MS } from './timing.js';

const RECONNECT_DELAY_MS = 50;
const MAX_RECONNECT_DELAY_MS = 1000;
const MAX_STANDBY_DELAY_MS = 32 * CHECK_INTERVAL_MS;
const MAX_BACKOFF_EXPONENT = 10;
const MAX_CONNECT_TIMEOUT_EXPONENT = 2;
const MAX_RETURN_EXPONENT = 4;
const MIN_SPREAD_CONNECTION_COUNT = 100;
const MAX_SPREAD_CONNECTION_COUNT = 4000;

/** Returns the time over which a gateway's connectionCount clients spread their optional handshakes. */
export function getHandshakeSpread(connectionCount: number): number {
  const count = Math.min(Math.max(connectionCount, MIN_SPREAD_CONNECTION_COUNT), MAX_SPREAD_CONNECTION_COUNT);
  return (CHECK_INTERVAL_MS * count) / MAX_SPREAD_CONNECTION_COUNT;
}

/** Decides when and where a session opens its next connection. */
export class Dialer {
  /** These count from the loss of the last connection that has served. */
  failureCount = 0;
  refusalCount = 0;
  roundCount = 0;
  standbyFailureCount = 0;
  readonly #policy: ConnectionPolicy;
  #checkTime = Infinity;
  /** The gateways that have failed in the current round. */
  #failedEntries: GatewayEntry[] = [];
  #knownGatewayCount: number;
  #departureCount = 0;

  /** preferred is the gateway that the session uses while all are healthy. It keeps the load even. */
  constructor(
    policy: ConnectionPolicy,
    public preferred: GatewayEntry,
  ) {
    this.#policy = policy;
    const { entries } = policy.directory;
    const configuredCount = entries.filter(({ isLearned }) => !isLearned).length;
    this.#knownGatewayCount = Math.max(configuredCount, preferred.additionNumber + 1);
  }

  get connectTimeout(): number {
    return applyBackoff(CONNECT_TIMEOUT_MS, this.roundCount, MAX_CONNECT_TIMEOUT_EXPONENT);
  }

  /** Returns the time of the next check or, during a dial, of its ping or timeout. */
  getDeadline(): number {
    const { candidate, hasService } = this.#policy;
    if (candidate === undefined) return this.#checkTime;
    if (candidate.state !== 'handshaking' || hasService) return candidate.deadline;
    const pingDelay = applyBackoff(PING_DELAY_MS, this.failureCount, MAX_CONNECT_TIMEOUT_EXPONENT);
    return Math.min(candidate.deadline, candidate.getPingDeadline(pingDelay));
  }

  /** Adds a failed attempt to the current round, and returns whether it has completed the round. */
  recordFailure(entry: GatewayEntry): boolean {
    this.#failedEntries.push(entry);
    this.failureCount++;
    if (this.#failedEntries.length < this.getRoundSize()) return false;
    this.#failedEntries = [];
    this.roundCount++;
    return true;
  }

  getRoundSize(): number {
    return Math.min(this.#policy.directory.countChoices(), MAX_ROUND_SIZE);
  }

  forgetFailures(): void {
    this.#failedEntries = [];
    this.failureCount = this.refusalCount = this.roundCount = this.standbyFailureCount = 0;
  }

  /** Halves the probability of a return if entry, which has been slow or has failed, is the preferred gateway. */
  recordDeparture(entry: GatewayEntry): void {
    if (entry === this.preferred) this.#departureCount = Math.min(this.#departureCount + 1, MAX_RETURN_EXPONENT);
  }

  /** Sets the time of checkConnections by how urgently the session needs another connection. */
  scheduleCheck(now: number): void {
    const { active, standby, jitter, hasService } = this.#policy;
    // A standby that has a primary takes over after a probe. If it has none, a third gateway probably has none either.
    const isClusterDown = active?.health === 'noPrimary' && standby?.isResponsive(now) === true;
    if (active === undefined || (!hasService && !isClusterDown)) {
      const limit = applyBackoff(RECONNECT_DELAY_MS, 2 * this.roundCount, MAX_BACKOFF_EXPONENT);
      this.#checkTime = now + jitter.drawDelay(Math.min(limit, MAX_RECONNECT_DELAY_MS));
    } else if (isClusterDown || this.#policy.needsStandby(now)) {
      const spread = applyBackoff(active.handshakeSpread, this.standbyFailureCount, MAX_BACKOFF_EXPONENT);
      this.#checkTime = now + jitter.drawSpreadDelay(Math.min(spread, MAX_STANDBY_DELAY_MS));
    } else {
      this.#checkTime = active.supportsStandby ? now + jitter.drawSpreadDelay(CHECK_INTERVAL_MS) : Infinity;
    }
  }

  /** The backoff of a missing standby must not delay the return to a recovered gateway. */
  limitCheckDelay(now: number): void {
    this.#checkTime = Math.min(this.#checkTime, now + this.#policy.jitter.drawSpreadDelay(2 * CHECK_INTERVAL_MS));
  }

  /** Opens the connection that the session lacks, or else pings those that it has. */
  checkConnections(now: number): void {
    const { active, jitter, hasService } = this.#policy;
    if (!hasService) {
      this.#checkTime = now + jitter.addJitter(MAX_RECONNECT_DELAY_MS);
      this.#dialBestGateway(now);
    } else if (active?.supportsStandby !== true) {
      this.#checkTime = Infinity;
    } else {
      this.#checkStandby(now);
    }
  }

  #checkStandby(now: number): void {
    const policy = this.#policy;
    this.#updatePreferredGateway();
    const isAtPreferred = policy.entry === this.preferred;
    if (isAtPreferred) this.#departureCount = Math.max(this.#departureCount - 1, 0);
    this.#checkTime = now + policy.jitter.drawSpreadDelay(CHECK_INTERVAL_MS);
    const shouldReturn = !isAtPreferred && policy.jitter.drawOneIn(2 ** Math.max(this.#departureCount - 1, 0));
    const needsStandby = policy.needsStandby(now);
    if (needsStandby) this.#dialBestGateway(now);
    else if (shouldReturn && policy.standby?.entry !== this.preferred) policy.dialGateway(now, this.preferred);
    if (!needsStandby || policy.candidate === undefined) policy.hedging.sendRoutineProbe(now, shouldReturn);
  }

  #dialBestGateway(now: number): void {
    const best = this.#policy.directory.drawGateway((entry) => this.#getDialPenalty(now, entry));
    if (best !== undefined) this.#policy.dialGateway(now, best);
  }

  #getDialPenalty(now: number, entry: GatewayEntry): number {
    const policy = this.#policy;
    let total = 0;
    for (const connection of [policy.active, policy.standby]) {
      if (connection?.entry !== entry) continue;
      total |= PENALTIES.connected;
      const canReachOtherGateway = policy.directory.mayBeBalanced && connection.gateway !== undefined;
      if (connection.isResponsive(now) && !canReachOtherGateway) total |= PENALTIES.excluded;
    }
    if (this.#failedEntries.includes(entry)) total |= PENALTIES.recentFailure;
    if (policy.restoreDetector.isChecked(entry)) total |= PENALTIES.restoreChecked;
    if (entry.zone !== '' && entry.zone === policy.entry.zone) total |= PENALTIES.sameZone;
    if (!entry.isVerified && !policy.hasService) total |= PENALTIES.unverified;
    if (entry !== this.preferred || this.#departureCount > 0) total |= PENALTIES.notPreferred;
    return total;
  }

  /** Gives each gateway that is new to the session an equal share of the sessions. */
  #updatePreferredGateway(): void {
    const { directory } = this.#policy;
    if (this.#knownGatewayCount === directory.additionCount && this.preferred.isCurrent) return;
    const drawn = directory.drawGateway(() => 0) ?? this.preferred;
    if (drawn.additionNumber >= this.#knownGatewayCount || !this.preferred.isCurrent) {
      this.preferred = drawn;
      this.#departureCount = 0;
    }
    this.#knownGatewayCount = directory.additionCount;
  }
}
