import { Congestion, WINDOW_SIZE } from './congestion.js';
import { PRIORITIES, type Transmission } from './frames.js';
import { LoadShedder } from './overload.js';

const MIN_RESEND_TIMEOUT_MS = 5000;
const MAX_RESEND_TIMEOUT_MS = 40_000;
/** A request needs a quarter of its timeout, or this time, for its round trip. */
const MAX_TIME_RESERVE_MS = 250;
// A search for overdue calls takes linear time, so the interval grows with the queue.
const MIN_SCAN_INTERVAL_MS = 10;
const SCAN_INTERVAL_PER_CALL_MS = 0.001;

/** A request that has not been answered or abandoned. */
export class WindowEntry {
  /** 0 until the first transmission, so that abandoning a queued request leaves no gap. */
  sequence = 0;
  /** The number of copies that await a reply on the current connection. */
  unansweredCopyCount = 0;
  /** The number of copies on all connections that no gateway has refused. */
  unrefusedCopyCount = 0;
  /** The time of the first transmission on the current connection. */
  startTime: number | undefined;
  /** Identifies a call of several requests, of which one is pending at a time. */
  barrier: symbol | undefined;
  /** Runs before the first transmission, and may change events and barrier. */
  onDequeue: (() => void) | undefined;

  constructor(
    public events: Buffer,
    readonly submissionTime = 0,
    readonly timeoutMs = Infinity,
    readonly priority: number = PRIORITIES.bulk,
  ) {}

  get deadline(): number {
    return this.submissionTime + this.timeoutMs;
  }

  /** Whether an overload fails the request before its timeout. */
  get isSheddable(): boolean {
    return this.priority === PRIORITIES.normal || this.priority === PRIORITIES.low;
  }

  /** False only if every transmitted copy was refused. */
  get mayBeApplied(): boolean {
    return this.unrefusedCopyCount !== 0;
  }
}

/** Decides which requests of one session to transmit. It has no I/O and no clock. */
export class RequestWindow<Entry extends WindowEntry> {
  /** The barrier of the last transmitted request. Until it is cleared, only requests of that call leave the queue. */
  activeBarrier: symbol | undefined;
  readonly congestion = new Congestion();
  #nextScanTime = 0;
  #queued = new Set<Entry>();
  readonly #inFlight = new Map<number, Entry>();
  readonly #shedder = new LoadShedder<Entry>();
  #nextSequence = 1;
  /** Equal to #nextSequence if nothing is in flight. */
  #lowestUnanswered = 1;
  #cursor = 1;
  /** Sequences below this one are transmitted one at a time. */
  #firstPipelinedSequence = 0;
  /** The next sequence at the last requestResend that moved the cursor back. */
  #rewindEndSequence = 0;
  #resendTimeoutMs = MIN_RESEND_TIMEOUT_MS;
  /** The next sequence at the last resend timeout. Only results from it on reset the backoff. */
  #backoffEndSequence = 0;
  #isLowestResendDue = false;
  /**
   * The first abandoned request whose reply is still expected on this connection. It is timed like a pending one,
   * because otherwise no request with a short timeout would ever be late.
   */
  #abandoned: { sequence: number; startTime: number } | undefined;

  /** counts receives the number of copies beyond the first of each request. */
  constructor(readonly counts = { resendCount: 0 }) {}

  /** The time without any reply after which to call recordResendTimeout. */
  get resendTimeoutMs(): number {
    return this.#resendTimeoutMs;
  }

  /** The number of queued and in-flight requests. */
  get pendingCount(): number {
    return this.#queued.size + this.#inFlight.size;
  }

  /** The number of requests that are in flight, or abandoned and still in the network. */
  get load(): number {
    return this.#inFlight.size + this.congestion.abandonedSequences.length;
  }

  /** The startTime of the oldest pending or abandoned request without a reply. */
  get lowestStartTime(): number | undefined {
    const startTime = this.#inFlight.get(this.#lowestUnanswered)?.startTime;
    return this.#abandoned === undefined ? startTime : Math.min(this.#abandoned.startTime, startTime ?? Infinity);
  }

  /** Returns all pending requests in the order of submission. */
  listEntries(): Entry[] {
    return [...this.#inFlight.values(), ...this.#queued];
  }

  /** Queues a request. */
  addEntry(entry: Entry): void {
    const isContinuation = entry.barrier !== undefined && entry.barrier === this.activeBarrier;
    this.#queued = isContinuation ? new Set([entry, ...this.#queued]) : this.#queued.add(entry);
    this.#shedder.addEntry(entry);
  }

  /** Returns the queued requests that must fail, because an urgent one has waited for too long behind them. */
  selectEntriesToShed(): Entry[] {
    return this.#shedder.selectEntriesToShed(this.#queued);
  }

  /** Returns the queued requests that have waited for a quarter of their timeout in an overload, or a read for an eighth. */
  selectOverdueEntries(now: number): Entry[] {
    if (now < this.#nextScanTime || now >= this.congestion.overloadEndTime) return [];
    this.#nextScanTime = now + MIN_SCAN_INTERVAL_MS + this.#queued.size * SCAN_INTERVAL_PER_CALL_MS;
    return [...this.#queued].filter(
      ({ isSheddable, submissionTime, timeoutMs, priority }) =>
        isSheddable && this.congestion.isOverdue(now, submissionTime, timeoutMs, priority === PRIORITIES.low),
    );
  }

  /** Returns when a queued request may become overdue, or when the delay that a gateway has asked for ends. */
  getQueueDeadline(now: number): number {
    if (this.#queued.size === 0) return Infinity;
    const { overloadEndTime, resumeTime } = this.congestion;
    return Math.min(now < overloadEndTime ? this.#nextScanTime : Infinity, now < resumeTime ? resumeTime : Infinity);
  }

  /** Precedes removeEntry for a request that ends without results. */
  recordAbandonment({ sequence, startTime, unansweredCopyCount }: Entry, isTimeout = false): void {
    if (startTime === undefined || unansweredCopyCount === 0) return;
    this.#abandoned ??= { sequence, startTime };
    this.congestion.keepAbandonedSlot(sequence, isTimeout);
  }

  /** Ends the timing of an abandoned request up to sequence, which has a reply. Returns the startTime of sequence. */
  takeAbandonedStartTime(sequence: number): number | undefined {
    const abandoned = this.#abandoned;
    if (abandoned === undefined || sequence < abandoned.sequence) return undefined;
    this.#abandoned = undefined;
    return sequence === abandoned.sequence ? abandoned.startTime : undefined;
  }

  /** Removes a request that is answered or abandoned. */
  removeEntry(entry: Entry): void {
    this.#shedder.removeEntry(entry);
    if (entry.sequence === 0) this.#queued.delete(entry);
    else this.#inFlight.delete(entry.sequence);
    while (this.#lowestUnanswered < this.#nextSequence && !this.#inFlight.has(this.#lowestUnanswered)) {
      this.#lowestUnanswered++;
    }
    this.#cursor = Math.max(this.#cursor, this.#lowestUnanswered);
  }

  /**
   * Returns the copies to transmit now, and counts them as transmitted. It passes each request that would leave the
   * queue just before its timeout to failEntry, which must remove it.
   */
  takeTransmissions(now = 0, failEntry = (entry: Entry) => this.removeEntry(entry)): Transmission[] {
    const transmissions = this.#takeTimeoutCopies(now);
    const lowestUnanswered = this.#lowestUnanswered;
    const queued = this.#queued.values();
    for (; this.#cursor < lowestUnanswered + WINDOW_SIZE; this.#cursor++) {
      const sequence = this.#cursor;
      if (sequence > lowestUnanswered && sequence < this.#firstPipelinedSequence) break;
      const entry = sequence < this.#nextSequence ? this.#inFlight.get(sequence) : queued.next().value;
      // The queue is empty, or the sequence was removed and the cursor waits until it is below the lowest one.
      if (entry === undefined) break;
      const isResend = entry.sequence !== 0;
      if (!isResend) {
        if (this.activeBarrier !== undefined && entry.barrier !== this.activeBarrier) break;
        if (!this.#canDequeue(entry, now)) break;
        if (entry.deadline - now < Math.min(entry.timeoutMs / 4, MAX_TIME_RESERVE_MS)) {
          failEntry(entry);
          this.#cursor--; // The next request takes this sequence.
          continue;
        }
        this.congestion.hasSpareSlot = false;
        entry.onDequeue?.();
        this.activeBarrier = entry.barrier;
        entry.sequence = this.#nextSequence++;
        this.#queued.delete(entry);
        this.#inFlight.set(sequence, entry);
        this.#shedder.recordTransmission(entry, now);
      }
      entry.startTime ??= now;
      transmissions.push(this.#createTransmission(entry, isResend, now));
    }
    return transmissions;
  }

  /** The calls before an urgent one ignore the congestion window, because it must not pass them. */
  #canDequeue(entry: Entry, now: number): boolean {
    const { hasSpareSlot, windowSize, resumeTime } = this.congestion;
    const isLimited = entry.isSheddable && !this.#shedder.hasUrgentEntry;
    const hasSlot = hasSpareSlot || this.load < (isLimited ? windowSize : WINDOW_SIZE);
    return hasSlot && !(isLimited && now < resumeTime);
  }

  /** Returns a copy of the lowest request if a resend timeout is due for it, and otherwise nothing. */
  #takeTimeoutCopies(now: number): Transmission[] {
    const lowest = this.#isLowestResendDue ? this.#inFlight.get(this.#lowestUnanswered) : undefined;
    this.#isLowestResendDue = false;
    if (lowest === undefined || lowest.sequence >= this.#cursor) return [];
    return [this.#createTransmission(lowest, true, now)];
  }

  #createTransmission(entry: Entry, isResend: boolean, now: number): Transmission {
    entry.unansweredCopyCount++;
    entry.unrefusedCopyCount++;
    if (isResend) this.counts.resendCount++;
    // An earlier copy may have been applied, and only this one can fetch its results.
    const priority = entry.isSheddable && entry.unrefusedCopyCount > 1 ? PRIORITIES.bulk : entry.priority;
    const { sequence, events, deadline } = entry;
    return { sequence, lowestUnanswered: this.#lowestUnanswered, events, timeoutMs: deadline - now, priority };
  }

  /** Schedules a copy of the lowest request only, because each copy adds to the load of a slow cluster. */
  recordResendTimeout(): void {
    this.#isLowestResendDue = true;
    this.congestion.hasSpareSlot = this.#inFlight.size === 0;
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
    if (entry !== undefined) entry.unansweredCopyCount = Math.max(entry.unansweredCopyCount - 1, 0);
    return entry;
  }

  /** Records the refusal of one copy of sequence. Returns its request if that is pending. */
  recordRefusal(sequence: number): Entry | undefined {
    const entry = this.recordReply(sequence);
    if (entry !== undefined) entry.unrefusedCopyCount--;
    return entry;
  }

  /** Makes the next transmissions resend entry and the later requests, one at a time. */
  resendRefusedEntry(entry: Entry): void {
    this.#cursor = Math.min(this.#cursor, entry.sequence);
    this.#firstPipelinedSequence = this.#nextSequence;
  }

  /** Handles the refusal of a copy that an overloaded gateway has dropped. Returns whether the cursor moved back. */
  resendDroppedEntry(entry: Entry): boolean {
    if (entry.sequence >= this.#cursor || entry.unansweredCopyCount > 0) return false;
    this.#cursor = entry.sequence;
    return true;
  }

  /** Handles a gap, busy or malformed reply to entry. Returns whether the cursor moved back. */
  requestResend(entry: Entry, isBusy: boolean): boolean {
    if (isBusy) this.#firstPipelinedSequence = this.#nextSequence;
    if (entry.sequence >= this.#cursor || entry.unansweredCopyCount > 0) return false;
    // If the path reorders resent requests too, each pass over the window would apply only its first few.
    if (entry.sequence < this.#rewindEndSequence) this.#firstPipelinedSequence = this.#nextSequence;
    this.#rewindEndSequence = this.#nextSequence;
    this.rewindCursor();
    return true;
  }

  /** Makes the next transmission start at the lowest unanswered sequence. */
  rewindCursor(): void {
    this.#cursor = this.#lowestUnanswered;
  }

  /** Records that the copies on the previous connection may get no reply. */
  recordDisconnect(): void {
    for (const entry of this.#inFlight.values()) {
      entry.unansweredCopyCount = 0;
      entry.startTime = undefined;
    }
    this.#abandoned = undefined;
    this.congestion.abandonedSequences = [];
    this.congestion.resumeTime = 0;
    this.#resendTimeoutMs = MIN_RESEND_TIMEOUT_MS;
    this.rewindCursor();
  }
}
