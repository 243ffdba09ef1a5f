import { PING_FLAGS } from '../frames.js';
import type { Connection } from './connection.js';
import type { ConnectionPolicy } from './failover.js';
import { applyBackoff, PING_DELAY_MS, PONG_TIMEOUT_MS } from './timing.js';

/** The size of the token bucket from which each probe takes one token. */
const BUDGET_TOKEN_COUNT = 6;
/** Further tokens that are available only after PING_DELAY_MS of silence, for the move from a failed gateway. */
const RESERVE_TOKEN_COUNT = 2;
/** The time in which the bucket gains one token. */
const REFILL_INTERVAL_MS = 4 * PING_DELAY_MS;
/** Each session draws its margin from 1 to 2 times this value, and each token that the bucket lacks doubles it. */
const MIN_PROBE_MARGIN_MS = 20;
/** The least difference of latencies that counts. */
const MIN_LATENCY_GAIN_MS = 1;
/** The reciprocal of a sample's weight in the smoothed latency. */
const SMOOTHING_DIVISOR = 4;
/** The number of replies within which a second late one causes a probe. */
const LATE_REPLY_WINDOW = 8;

/** What the standby's pong is compared with, besides the age of a late request. */
interface ProbeCause {
  /** A latency that has been observed on the active connection. */
  latency?: number;
  /** Whether latency is no recent sample, but the smoothed latency. */
  isRoutine?: boolean;
  /** Whether the session moves to its preferred gateway unless that is slower. */
  shouldReturn?: boolean;
}

function isLatencyLate(latency: number, estimate: number): boolean {
  return latency >= 2 * estimate + MIN_LATENCY_GAIN_MS;
}

/** Moves a session if the standby gateway reports a clearly lower latency for its own clients. */
export class Hedging {
  /** When the token bucket will be full. */
  #refillTime = 0;
  readonly #policy: ConnectionPolicy;
  readonly #probeMargin: number;
  /** 0 until the first reply. */
  #smoothedLatency = 0;
  /** The earliest time of a probe after a slow pong. */
  #nextProbeTime = 0;
  /** The earliest time of a probe after a move, unless the active connection is silent. */
  #holdOffTime = 0;
  /** 0 unless, since the last reply, the standby gateway has been about as slow as the active one. */
  #commonLatency = 0;
  /** When a probe finds out whether only the standby gateway has recovered. */
  #recheckTime = Infinity;
  /** The estimate whose return cancels that probe. */
  #latencyBeforeRaise = 0;
  #lateReplyCountdown = 0;
  #cause: ProbeCause = {};

  constructor(policy: ConnectionPolicy) {
    this.#policy = policy;
    this.#probeMargin = MIN_PROBE_MARGIN_MS + policy.jitter.drawDelay(MIN_PROBE_MARGIN_MS);
  }

  /** Whether the bucket lacks less than one token. Optional traffic waits for that. */
  #hasSpareBudget(now: number): boolean {
    return this.#refillTime - now < REFILL_INTERVAL_MS;
  }

  /** Returns the time of the next runTimers. */
  getDeadline(): number {
    return Math.min(this.#getProbeDeadline(), this.#recheckTime);
  }

  runTimers(now: number): void {
    if (now >= this.#getProbeDeadline()) this.sendProbe(now, {});
    if (now < this.#recheckTime) return;
    this.#recheckTime = this.#hasSpareBudget(now) ? Infinity : this.#refillTime;
    this.sendRoutineProbe(now, false);
  }

  /** Sends nothing while a recheck is pending. */
  sendRoutineProbe(now: number, shouldReturn: boolean): void {
    if (this.#recheckTime !== Infinity) return;
    this.sendProbe(now, { latency: this.#smoothedLatency, isRoutine: true, shouldReturn });
  }

  /** Takes a token. It pings the standby, and also the active connection if that has been silent. */
  sendProbe(now: number, cause: ProbeCause): void {
    const { active, standby } = this.#policy;
    // Some probes need no token, and each missing token postpones the next probe, so the deficit has a bound.
    const maxRefillTime = now + (BUDGET_TOKEN_COUNT + RESERVE_TOKEN_COUNT) * REFILL_INTERVAL_MS;
    this.#refillTime = Math.min(Math.max(this.#refillTime, now) + REFILL_INTERVAL_MS, maxRefillTime);
    if (standby !== undefined && standby.pingTime === undefined) {
      this.#cause = cause;
      this.#policy.sendPing(now, standby, PING_FLAGS.standby);
    }
    if (active !== undefined && now >= this.#getActivePingDeadline()) this.#policy.sendPing(now, active, 0);
  }

  /** Records the latency of a request that has its results. */
  observeLatency(now: number, latency: number): void {
    const { active, standby } = this.#policy;
    const smoothed = this.#raiseEstimate(now, latency);
    // The bound lets the estimate fall at once after a stall.
    this.#smoothedLatency = Math.min(smoothed + (latency - smoothed) / SMOOTHING_DIVISOR, 3 * latency);
    if (!isLatencyLate(latency, smoothed)) {
      this.#lateReplyCountdown = Math.max(this.#lateReplyCountdown - 1, 0);
      return;
    }
    // The reply may have overtaken the pong of its probe.
    this.#cause.latency = Math.max(this.#cause.latency ?? 0, latency);
    // A short stall of the cluster delays one reply of every client, and must not cause a probe from each.
    const needsProbe = this.#lateReplyCountdown > 0 && active !== undefined && standby !== undefined;
    this.#lateReplyCountdown = LATE_REPLY_WINDOW;
    const canProbe = now >= Math.max(this.#nextProbeTime, this.#holdOffTime) && this.#hasSpareBudget(now);
    if (needsProbe && canProbe) this.sendProbe(now, { latency });
    // Such replies stay late until a second one and the budget allow the probe.
    else if (active !== undefined && standby !== undefined) this.#smoothedLatency = smoothed;
  }

  /** Handles the pong of the standby. */
  compareGateways(now: number, roundTrip: number, recentLatency: number, outage: number): void {
    const { active, standby, owner, dialer, jitter } = this.#policy;
    const { latency = 0, isRoutine = false, shouldReturn = false } = this.#cause;
    const standbyLatency = roundTrip + recentLatency;
    const requestAge = now - (owner.lowestStartTime ?? Infinity);
    // A request that has followed the ping was not the reason for it, and an idle gateway has no latency to compare.
    const isLate = requestAge - roundTrip >= 2 * this.#smoothedLatency + this.#probeMargin / 2;
    const activeLatency = Math.max(isRoutine && recentLatency === 0 ? 0 : latency, isLate ? requestAge : 0);
    const canMove = outage === 0 && active !== undefined && standby !== undefined && !owner.isCloseSent;
    const isFaster = activeLatency > 1.5 * standbyLatency + MIN_LATENCY_GAIN_MS;
    const isSlower = standbyLatency >= 2 * (this.#smoothedLatency || standbyLatency) + MIN_PROBE_MARGIN_MS;
    const canReturn = shouldReturn && standby?.entry === dialer.preferred && !isLate && !isSlower;
    if (canMove && (isFaster || active.health === 'silent')) {
      // All clients of a slow gateway move together, and may overload the next. They must not move on together.
      this.#holdOffTime = now + jitter.drawDelay(REFILL_INTERVAL_MS);
      this.#moveToStandby(now, active, standby);
    } else if (canMove && (canReturn || (active.health === 'noPrimary' && !owner.isWaiting))) {
      this.#moveToStandby(now, active, standby);
    } else if (isLate) {
      // A stall is expected to last as long again.
      this.#commonLatency = standbyLatency;
      this.#nextProbeTime = Math.max(this.#nextProbeTime, now + Math.min(recentLatency, REFILL_INTERVAL_MS));
    } else if (activeLatency > this.#smoothedLatency) {
      this.#commonLatency = standbyLatency;
    }
  }

  /** It is later with a standby, since only the failure of both gateways then depends on that ping. */
  #getActivePingDeadline(): number {
    const { active, standby } = this.#policy;
    return active?.getPingDeadline(standby === undefined ? PING_DELAY_MS : PONG_TIMEOUT_MS) ?? Infinity;
  }

  #getProbeDeadline(): number {
    const { active, standby, owner } = this.#policy;
    if (active === undefined || !owner.isWaiting) return Infinity;
    const tokenTime = this.#refillTime - (BUDGET_TOKEN_COUNT - 1) * REFILL_INTERVAL_MS;
    // From reserveTime on, neither the backoff of the margin nor holdOffTime delays a probe.
    const reserveTime = Math.max(
      active.silenceTime + PING_DELAY_MS,
      tokenTime - RESERVE_TOKEN_COUNT * REFILL_INTERVAL_MS,
    );
    let deadline = Math.max(this.#getActivePingDeadline(), reserveTime);
    const startTime = owner.lowestStartTime;
    if (standby !== undefined && standby.pingTime === undefined && startTime !== undefined) {
      const dueTime = startTime + 2 * (this.#smoothedLatency || MIN_PROBE_MARGIN_MS);
      deadline = Math.min(
        deadline,
        Math.max(dueTime + this.#probeMargin, reserveTime),
        Math.max(dueTime + this.#getBackoffMargin(startTime), tokenTime, this.#holdOffTime),
      );
    }
    return Math.max(deadline, this.#nextProbeTime);
  }

  /** Returns the margin of a request that was submitted at startTime. */
  #getBackoffMargin(startTime: number): number {
    const missingTokenCount = Math.max(Math.floor((this.#refillTime - startTime) / REFILL_INTERVAL_MS), 0);
    return applyBackoff(this.#probeMargin, missingTokenCount, BUDGET_TOKEN_COUNT - 1);
  }

  /** Returns the estimate with which latency is compared. Probes would prolong the backlog of a common stall. */
  #raiseEstimate(now: number, latency: number): number {
    const previous = this.#smoothedLatency;
    const pingAge = now - (this.#policy.standby?.pingTime ?? now);
    const common = Math.min(Math.max(this.#commonLatency, pingAge), latency);
    const isFalling = latency < previous - previous / (2 * SMOOTHING_DIVISOR);
    const estimate = Math.max(previous, common) || latency;
    if (this.#recheckTime === Infinity) this.#latencyBeforeRaise = previous;
    if (!isLatencyLate(estimate, this.#latencyBeforeRaise)) {
      this.#recheckTime = Infinity;
    } else if (common > previous || (isFalling && this.#recheckTime !== Infinity)) {
      this.#recheckTime = now + this.#policy.jitter.addJitter(REFILL_INTERVAL_MS / 2);
    }
    this.#commonLatency = 0;
    return estimate;
  }

  #moveToStandby(now: number, active: Connection, standby: Connection): void {
    this.#lateReplyCountdown = 0;
    this.#cause = {};
    // The ping tells the previous gateway its new role, and shows later whether it has recovered.
    active.pingTime = undefined;
    this.#policy.sendPing(now, active, PING_FLAGS.standby);
    this.#policy.activateConnection(now, standby);
  }
}
