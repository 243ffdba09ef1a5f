import type { SeatClass, SectionKey } from './types.js';

const MAX_ENTRY_COUNT = 65_536;
/** The work budget of one request covers a search of this many seats twice. */
const MAX_SINGLE_REQUEST_SEAT_COUNT = 131_072;

type SearchTarget = SectionKey & Pick<SeatClass, 'priceLevel'>;

function getKey({ show, section, priceLevel }: SearchTarget): string {
  return JSON.stringify([show, section, priceLevel]);
}

/** Remembers the sections and price levels that searches have checked. Both last as long as their show. */
export class SearchCatalog {
  readonly #capacities = new Map<string, number>();

  /** Records that the section and the price level of target exist. */
  recordCapacity(target: SearchTarget, capacity: number): void {
    if (this.#capacities.size >= MAX_ENTRY_COUNT) this.clear();
    this.#capacities.set(getKey(target), capacity);
  }

  clear(): void {
    this.#capacities.clear();
  }

  /** Returns whether a search needs neither a check nor a further request. */
  fitsOneRequest(targets: readonly SearchTarget[]): boolean {
    const seatCount = targets.reduce((sum, target) => sum + (this.#capacities.get(getKey(target)) ?? Infinity), 0);
    return seatCount <= MAX_SINGLE_REQUEST_SEAT_COUNT;
  }
}
