import { OPERATION_CODES } from './codes.js';
import { EVENT_SIZE } from './events.js';
import { PRIORITIES } from './frames.js';
import type { WindowEntry } from './window.js';

/** How long an urgent request waits in the queue of a client that is being served. */
export const MAX_URGENT_WAIT_MS = 1000;
/** A longer time without a transmission is an outage, and counts only this much toward that wait. */
const MAX_COUNTED_GAP_MS = 250;
/** Later calls rely on the order of a call, so one with this timeout waits instead of being shed. */
const MIN_BULK_TIMEOUT_MS = 10_000;
const URGENT_OPERATIONS = new Set<number>([
  OPERATION_CODES.confirm,
  OPERATION_CODES.extend,
  OPERATION_CODES.release,
  OPERATION_CODES.confirm_reservation,
  OPERATION_CODES.extend_reservation,
  OPERATION_CODES.release_reservation,
]);

const HOLD_OPERATIONS = new Set<number>([
  OPERATION_CODES.hold,
  OPERATION_CODES.hold_best_available,
  OPERATION_CODES.hold_in_show,
]);

function listOperations(events: Buffer): number[] {
  return Array.from({ length: events.length / EVENT_SIZE }, (_, index) => events.readUInt8(index * EVENT_SIZE));
}

function isHold(operation: number): boolean {
  return HOLD_OPERATIONS.has(operation);
}

function isRead(operation: number): boolean {
  return operation >= OPERATION_CODES.lookup && operation < OPERATION_CODES.create_show;
}

/** Whether a request confirms, extends or releases holds, and begins none. */
export function isUrgent(events: Buffer): boolean {
  let hasUrgentEvent = false;
  for (let offset = 0; offset < events.length; offset += EVENT_SIZE) {
    const operation = events.readUInt8(offset);
    if (isHold(operation)) return false;
    hasUrgentEvent ||= URGENT_OPERATIONS.has(operation);
  }
  return hasUrgentEvent;
}

/** Returns a value of PRIORITIES. */
export function getPriority(events: Buffer, timeoutMs: number): number {
  if (isUrgent(events)) return PRIORITIES.urgent;
  if (timeoutMs >= MIN_BULK_TIMEOUT_MS) return PRIORITIES.bulk;
  return listOperations(events).every(isRead) ? PRIORITIES.low : PRIORITIES.normal;
}

function isHoldOrRead(events: Buffer): boolean {
  const operations = listOperations(events);
  return operations.some(isHold) || operations.every(isRead);
}

/**
 * Bounds the time for which urgent requests are queued. Requests are applied in the order of the calls, so none may
 * overtake another. Instead the holds and reads before an overdue request fail.
 */
export class LoadShedder<Entry extends WindowEntry> {
  /** The queued urgent requests, oldest first, with the #serviceTime at which each was added. */
  readonly #urgentEntries = new Map<Entry, number>();
  #serviceTime = 0;
  #lastTransmissionTime = 0;

  get hasUrgentEntry(): boolean {
    return this.#urgentEntries.size > 0;
  }

  /** Records that entry was queued. */
  addEntry(entry: Entry): void {
    if (isUrgent(entry.events)) this.#urgentEntries.set(entry, this.#serviceTime);
  }

  /** Records that entry has left the queue. */
  removeEntry(entry: Entry): void {
    this.#urgentEntries.delete(entry);
  }

  /** Records the first transmission of entry. */
  recordTransmission(entry: Entry, now: number): void {
    this.removeEntry(entry);
    this.#serviceTime += Math.min(now - this.#lastTransmissionTime, MAX_COUNTED_GAP_MS);
    this.#lastTransmissionTime = now;
  }

  /** Returns the requests of queue, which is in order, that must fail now. */
  selectEntriesToShed(queue: Iterable<Entry>): Entry[] {
    let lastOverdue: Entry | undefined;
    for (const [entry, addTime] of this.#urgentEntries) {
      if (this.#serviceTime - addTime <= MAX_URGENT_WAIT_MS) break;
      lastOverdue = entry;
    }
    const entries: Entry[] = [];
    for (const entry of queue) {
      if (lastOverdue === undefined || entry === lastOverdue) break;
      if (isHoldOrRead(entry.events)) entries.push(entry);
    }
    return entries;
  }
}
