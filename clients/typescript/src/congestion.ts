/** The most requests that a session has in flight. */
export const WINDOW_SIZE = 64;

/** The queue delay of a reply from which the window shrinks. */
const MAX_QUEUE_DELAY_MS = 25;
/** The time without a sign of an overload after which that has ended. */
const OVERLOAD_TIMEOUT_MS = 1000;

/**
 * Keeps the calls of an overloaded session in its queue, where a call that fails is known not to be applied.
 * docs/internals/client-policy.md has the rules. It has no I/O and no clock.
 */
export class Congestion {
  /** The load from which sheddable calls wait. */
  windowSize = WINDOW_SIZE;
  /** Lets one request exceed the windows after a resend timeout, in case the gateway has lost replies. */
  hasSpareSlot = false;
  /** The abandoned requests whose answer is still expected on the active connection. */
  abandonedSequences: number[] = [];
  /** The end of the delay that the gateway has asked for when it shed a request. */
  resumeTime = 0;
  overloadEndTime = -Infinity;
  #overloadStartTime = 0;
  /** The number of replies that precede the next reduction of windowSize to the load. */
  #roundReplyCount = 0;

  /** Returns whether an overload sheds a call that was queued at startTime. */
  isOverdue(now: number, startTime: number, timeoutMs: number, isLookup: boolean): boolean {
    // The start of an overload does not count as waiting, so that a burst is served whole.
    const sheddingDelayMs = Math.min(Math.max(timeoutMs / 2, 250), 1000);
    const waitStartTime = Math.max(startTime, this.#overloadStartTime + sheddingDelayMs);
    const maxWaitMs = Math.max(Math.min(timeoutMs, 1000), timeoutMs - 2000) / (isLookup ? 8 : 4);
    return now < this.overloadEndTime && now - waitStartTime >= maxWaitMs;
  }

  /** Handles results. load includes their request. The window halves or doubles within one round trip. */
  observeQueueDelay(now: number, queueDelayMs: number, load: number): void {
    this.#roundReplyCount = Math.max(this.#roundReplyCount - 1, 0);
    if (queueDelayMs < MAX_QUEUE_DELAY_MS) {
      this.windowSize = Math.min(this.windowSize + 1, WINDOW_SIZE);
    } else {
      // The unused part is removed once per round trip, because the load falls within a burst of replies.
      if (this.#roundReplyCount === 0) {
        this.windowSize = Math.min(this.windowSize, load + 1);
        this.#roundReplyCount = load;
      }
      this.windowSize = Math.max(this.windowSize - 0.5, 1);
      this.#observeOverload(now);
    }
  }

  /** Handles a refusal that asks for a delay until resumeTime. */
  observeShedding(now: number, resumeTime: number, load: number): void {
    this.windowSize = Math.max(Math.min(this.windowSize, load) / 2, 1);
    this.resumeTime = resumeTime;
    this.#observeOverload(now);
  }

  /** Handles the end of a request that has an unanswered copy. */
  keepAbandonedSlot(sequence: number, isTimeout: boolean): void {
    this.abandonedSequences.push(sequence);
    if (isTimeout) this.windowSize = Math.max(this.windowSize / 2, 1);
  }

  /** Handles a reply. Unlike a refusal, it follows the answers to all earlier sequences. */
  releaseAbandonedSlots(now: number, sequence: number): void {
    if (this.abandonedSequences.length === 0) return;
    if (this.abandonedSequences.includes(sequence)) this.#observeOverload(now);
    this.abandonedSequences = this.abandonedSequences.filter((other) => other > sequence);
  }

  /** Handles a refusal. */
  releaseAbandonedSlot(sequence: number): void {
    this.abandonedSequences = this.abandonedSequences.filter((other) => other !== sequence);
  }

  #observeOverload(now: number): void {
    if (now >= this.overloadEndTime) this.#overloadStartTime = now;
    this.overloadEndTime = now + OVERLOAD_TIMEOUT_MS;
  }
}
