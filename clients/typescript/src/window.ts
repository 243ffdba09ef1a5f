import type { Transmission } from './frames.js';

/** The most requests that a session has in flight. */
export const WINDOW_SIZE = 64;

const EPOCH_MASK = 0xffff;
const MIN_RESEND_TIMEOUT_MS = 5000;
const MAX_RESEND_TIMEOUT_MS = 40_000;

/** A request that has not been answered or abandoned. */
export class WindowEntry {
  /** 0 until the first transmission, so that abandoning a queued request leaves no gap. */
  sequence = 0;
  /** The epochs of the copies that await a reply on the current connection, oldest first. */
  copyEpochs: number[] = [];
  /** Whether a copy that is no longer in copyEpochs may have reached the log. */
  hasUnrefusedCopy = false;
  /** The time of the first transmission on the current connection. */
  startTime: number | undefined;

  constructor(readonly events: Buffer) {}

  /** False only if no copy was transmitted, or refusals covered all of them. */
  get mayBeApplied(): boolean {
    return this.hasUnrefusedCopy || this.copyEpochs.length > 0;
  }
}

/** Decides which requests of one session to transmit. It has no I/O and no clock. */
export class RequestWindow<Entry extends WindowEntry> {
  readonly #queued = new Set<Entry>();
  readonly #inFlight = new Map<number, Entry>();
  #nextSequence = 1;
  /** Equal to #nextSequence if nothing is in flight. */
  #lowestUnanswered = 1;
  #cursor = 1;
  /** Does not wrap; frames carry its low 16 bits. */
  #epoch = 0;
  /** Sequences below this one are transmitted one at a time. */
  #firstPipelinedSequence = 0;
  #resendTimeoutMs = MIN_RESEND_TIMEOUT_MS;
  /** The next sequence at the last resend timeout. Only results from it on reset the backoff. */
  #backoffEndSequence = 0;
  #isLowestResendDue = false;

  /** The time without any reply after which to call recordResendTimeout. */
  get resendTimeoutMs(): number {
    return this.#resendTimeoutMs;
  }

  /** The number of queued and in-flight requests. */
  get pendingCount(): number {
    return this.#queued.size + this.#inFlight.size;
  }

  /** The number of transmitted requests that are unanswered. */
  get inFlightCount(): number {
    return this.#inFlight.size;
  }

  /** The startTime of the lowest unanswered request. */
  get lowestStartTime(): number | undefined {
    return this.#inFlight.get(this.#lowestUnanswered)?.startTime;
  }

  /** Returns all pending requests in the order of submission. */
  listEntries(): Entry[] {
    return [...this.#inFlight.values(), ...this.#queued];
  }

  /** Queues a request. */
  addEntry(entry: Entry): void {
    this.#queued.add(entry);
  }

  /** Removes a request that is answered or abandoned. */
  removeEntry(entry: Entry): void {
    if (entry.sequence === 0) this.#queued.delete(entry);
    else this.#inFlight.delete(entry.sequence);
    while (this.#lowestUnanswered < this.#nextSequence && !this.#inFlight.has(this.#lowestUnanswered)) {
      this.#lowestUnanswered++;
    }
    this.#cursor = Math.max(this.#cursor, this.#lowestUnanswered);
  }

  /** Returns the copies to transmit now, and counts them as transmitted. */
  takeTransmissions(now = 0): Transmission[] {
    const transmissions = this.#takeTimeoutCopies();
    const lowestUnanswered = this.#lowestUnanswered;
    const queued = this.#queued.values();
    for (; this.#cursor < lowestUnanswered + WINDOW_SIZE; this.#cursor++) {
      const sequence = this.#cursor;
      if (sequence > lowestUnanswered && sequence < this.#firstPipelinedSequence) break;
      const entry = sequence < this.#nextSequence ? this.#inFlight.get(sequence) : queued.next().value;
      // The queue is empty, or the sequence was removed and the cursor waits until it is below the lowest one.
      if (entry === undefined) break;
      if (entry.sequence === 0) {
        entry.sequence = this.#nextSequence++;
        this.#queued.delete(entry);
        this.#inFlight.set(sequence, entry);
      }
      entry.startTime ??= now;
      entry.copyEpochs.push(this.#epoch);
      transmissions.push(this.#createTransmission(entry));
    }
    return transmissions;
  }

  /** Returns a copy of the lowest request if a resend timeout is due for it, and otherwise nothing. */
  #takeTimeoutCopies(): Transmission[] {
    const lowest = this.#isLowestResendDue ? this.#inFlight.get(this.#lowestUnanswered) : undefined;
    this.#isLowestResendDue = false;
    if (lowest === undefined || lowest.sequence >= this.#cursor) return [];
    // This copy is out of sequence order, so a refusal of its epoch proves nothing about the earlier copies.
    for (const entry of this.#inFlight.values()) entry.hasUnrefusedCopy = entry.mayBeApplied;
    lowest.hasUnrefusedCopy = true;
    return [this.#createTransmission(lowest)];
  }

  #createTransmission({ sequence, events }: Entry): Transmission {
    return { epoch: this.#epoch & EPOCH_MASK, sequence, lowestUnanswered: this.#lowestUnanswered, events };
  }

  /** Schedules a copy of the lowest request only, because each copy adds to the load of a slow cluster. */
  recordResendTimeout(): void {
    this.#isLowestResendDue = true;
    this.#backoffEndSequence = this.#nextSequence;
    this.#resendTimeoutMs = Math.min(MAX_RESEND_TIMEOUT_MS, 2 * this.#resendTimeoutMs);
  }

  /** Records that entry has results. */
  recordResults(entry: Entry): void {
    if (entry.sequence >= this.#backoffEndSequence) this.#resendTimeoutMs = MIN_RESEND_TIMEOUT_MS;
  }

  /** Records a reply to the oldest copy of sequence. Returns its request if that is pending. */
  recordReply(sequence: number): Entry | undefined {
    const entry = this.#inFlight.get(sequence);
    if (entry !== undefined) {
      entry.copyEpochs.shift();
      entry.hasUnrefusedCopy = true;
    }
    return entry;
  }

  /** Handles a gap, busy or malformed reply to entry. Returns whether the cursor moved back. */
  requestResend(entry: Entry, isBusy: boolean): boolean {
    if (isBusy) this.#firstPipelinedSequence = this.#nextSequence;
    if (entry.sequence >= this.#cursor || entry.copyEpochs.length > 0) return false;
    this.rewindCursor();
    return true;
  }

  /** Forgets the copies that the gateway dropped. Returns whether the refusal has the current epoch. */
  recordRefusal(sequence: number, frameEpoch: number): boolean {
    const epoch = this.#epoch - ((this.#epoch - frameEpoch) & EPOCH_MASK);
    for (const entry of this.#inFlight.values()) {
      if (entry.sequence >= sequence) entry.copyEpochs = entry.copyEpochs.filter((copyEpoch) => copyEpoch !== epoch);
    }
    if (epoch !== this.#epoch) return false;
    this.#epoch++;
    this.#cursor = Math.max(this.#lowestUnanswered, Math.min(this.#cursor, sequence));
    return true;
  }

  /** Starts a new epoch at the lowest unanswered sequence. */
  rewindCursor(): void {
    this.#epoch++;
    this.#cursor = this.#lowestUnanswered;
  }

  /** Records that the copies on the lost connection will get neither a reply nor a refusal. */
  recordDisconnect(): void {
    for (const entry of this.#inFlight.values()) {
      entry.hasUnrefusedCopy = entry.mayBeApplied;
      entry.copyEpochs = [];
      entry.startTime = undefined;
    }
    this.#resendTimeoutMs = MIN_RESEND_TIMEOUT_MS;
    this.rewindCursor();
  }
}
