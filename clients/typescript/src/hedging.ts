/** A request is late after twice the usual latency. Most late replies still arrive within this margin. */
const PROBE_MARGIN_MS = 12;
const MIN_LATENCY_GAIN_MS = 1;
const PROBE_BACKOFF_FACTOR = 3;
const MAX_PROBE_INTERVAL_MS = 1500;
const USUAL_LATENCY_WEIGHT = 4;
/** The number of replies within which a second late one causes a ping. */
const LATE_REPLY_MEMORY = 8;
/** Each reply earns one unit of credit, so copies are at most 4% of the requests. */
const COPY_COST = 25;
const MAX_COPY_CREDIT = 8 * COPY_COST;
/** Likewise for a late request whose ping finds no faster gateway. Without credit the longer margin applies. */
const PING_COST = 25;
const MAX_PING_CREDIT = 2 * PING_COST;
const SPARING_PROBE_MARGIN_MS = 72;
/** Stands for the usual latency until the first reply. */
const INITIAL_LATENCY_MS = 20;

/** What a pong on the standby connection is compared with. All times are in ms. */
export interface Comparison {
  roundTrip: number;
  /** The latency that the standby gateway reports. */
  recentLatency: number;
  /** The age of the lowest unanswered request, or 0. */
  requestAge: number;
  inFlightCount: number;
  /** Whether the session would return to the standby gateway at equal latency. */
  isReturn: boolean;
  /** Whether the periodic check has caused the ping. */
  isRoutine: boolean;
}

/** Decides when to ask the standby gateway, and whether to move there. It has no I/O and no clock. */
export class HedgingPolicy {
  #usualLatency = 0;
  #nextProbeTime = 0;
  #lateReplyLatency = 0;
  #lateReplyCountdown = 0;
  #copyDebt = 0;
  #pingDebt = 0;
  #hasPaidForPing = false;

  /** Whether a ping since the last reply has found the standby gateway slow too. */
  get hasFoundSlowStandby(): boolean {
    return this.#hasPaidForPing;
  }

  get #hasPingCredit(): boolean {
    return this.#pingDebt <= MAX_PING_CREDIT - PING_COST;
  }

  /** The age from which an unanswered request is late. */
  get lateAge(): number {
    return (
      2 * (this.#usualLatency || INITIAL_LATENCY_MS) + (this.#hasPingCredit ? PROBE_MARGIN_MS : SPARING_PROBE_MARGIN_MS)
    );
  }

  /** Returns when a request that was transmitted at startTime causes the next ping. */
  getProbeTime(startTime: number): number {
    return Math.max(startTime + this.lateAge, this.#nextProbeTime);
  }

  /** Records a ping for a request of requestAge. */
  recordProbe(now: number, requestAge: number): void {
    this.#nextProbeTime = now + Math.min((PROBE_BACKOFF_FACTOR - 1) * requestAge, MAX_PROBE_INTERVAL_MS);
  }

  /** Records that another connection has become active. */
  recordConnection(): void {
    this.#nextProbeTime = this.#lateReplyLatency = this.#lateReplyCountdown = 0;
  }

  /** Records the latency of a request with results. Returns whether to ping the standby gateway. */
  recordLatency(now: number, latency: number): boolean {
    this.#copyDebt = Math.max(this.#copyDebt - 1, 0);
    this.#pingDebt = Math.max(this.#pingDebt - 1, 0);
    this.#hasPaidForPing = false;
    const usual = this.#usualLatency || latency;
    // The bounds keep one stall from hiding the next, and let the estimate fall at once after an overload.
    this.#usualLatency = Math.min(usual + (Math.min(latency, 2 * usual) - usual) / USUAL_LATENCY_WEIGHT, 3 * latency);
    if (latency < 2 * usual + MIN_LATENCY_GAIN_MS) {
      this.#lateReplyCountdown = Math.max(this.#lateReplyCountdown - 1, 0);
      this.#nextProbeTime = Math.min(this.#nextProbeTime, now + PROBE_MARGIN_MS);
      return false;
    }
    // A short stall of the cluster delays one reply of every client, and must not cause a ping from each.
    const shouldPing = this.#lateReplyCountdown > 0 && now >= this.#nextProbeTime && this.#hasPingCredit;
    this.#lateReplyCountdown = LATE_REPLY_MEMORY;
    if (shouldPing) {
      this.#lateReplyLatency = latency;
      this.#nextProbeTime = now + Math.max(latency, PROBE_MARGIN_MS);
    }
    return shouldPing;
  }

  /** Returns whether to move to the standby gateway, and if so charges the copies. */
  decideMove({ roundTrip, recentLatency, requestAge, inFlightCount, isReturn, isRoutine }: Comparison): boolean {
    const usual = this.#usualLatency;
    const standbyLatency = roundTrip + recentLatency;
    const lateness = requestAge >= this.lateAge ? requestAge : 0;
    // The usual latency reveals a gateway that has been slow from the start. An idle gateway has none to compare.
    const activeLatency = Math.max(lateness, this.#lateReplyLatency, isRoutine && recentLatency > 0 ? usual : 0);
    this.#lateReplyLatency = 0;
    const isFaster = activeLatency > 1.5 * standbyLatency + MIN_LATENCY_GAIN_MS;
    const canReturn =
      isReturn &&
      lateness === 0 &&
      this.#copyDebt === 0 &&
      (usual === 0 || standbyLatency < 2 * usual + MIN_LATENCY_GAIN_MS);
    if (!isFaster && activeLatency > usual) this.#recordSlowStandby(Math.min(activeLatency, standbyLatency));
    if (!(isFaster || canReturn) || (inFlightCount > 0 && this.#copyDebt >= MAX_COPY_CREDIT)) return false;
    this.#copyDebt += inFlightCount * COPY_COST;
    this.#usualLatency = Math.min(usual, 2 * standbyLatency + PROBE_MARGIN_MS);
    return true;
  }

  #recordSlowStandby(latency: number): void {
    // Pings add to an overload, so the estimate rises at once and not over many replies.
    this.#usualLatency = Math.max(this.#usualLatency, latency);
    if (!this.#hasPaidForPing) this.#pingDebt = Math.min(this.#pingDebt + PING_COST, MAX_PING_CREDIT);
    this.#hasPaidForPing = true;
  }
}
