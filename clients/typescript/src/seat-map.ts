import { SEAT_STATE_CODES } from './codes.js';
import { getSeatStateName } from './events.js';
import type { SaleState, SeatState } from './types.js';

// The types of HttpClient have the field names of the HTTP API.

/** The state of every seat of a show at one position of the change feed. */
export interface SeatMap {
  show: number;
  sale_state: SaleState;
  /** The feed offset of the first change that the map does not reflect. */
  offset: string;
  /** The sequence of the first request that the map does not reflect. */
  sequence?: number;
  /** Bounds the age of an acknowledged write that the map does not reflect. */
  max_staleness_ms: number;
  /** Absent if the show has only an open public allocation. */
  allocations?: { allocation: string; sale_state: SaleState }[];
  /** In ascending order of their IDs. */
  sections: SectionMap[];
}

/** One section of a seat map. */
export interface SectionMap {
  section_id: number;
  section?: string;
  is_pool: boolean;
  capacity: number;
  free: number;
  held: number;
  sold: number;
  blocked: number;
  /** Divides the counts of a pool that has several allocations. */
  allocations?: { allocation: string; capacity: number; free: number; held: number; sold: number }[];
  /** Two bits per seat; see getSeatState. It is empty in a pool. */
  states: Uint8Array;
}

/** A set of seats, divided by their state. */
export interface SeatCounts {
  capacity: number;
  free: number;
  held: number;
  sold: number;
  blocked: number;
}

/** The counts of one section. */
export interface SectionCounts extends SeatCounts {
  section_id: number;
  section?: string;
  is_pool: boolean;
  /** Absent if every seat is public, has no price level and is not accessible. */
  classes?: (SeatCounts & { allocation: string; price_level?: string; accessible?: boolean })[];
}

/** The counts of a show by section and class, at one position of the change feed. */
export interface ShowAvailability extends Omit<SeatMap, 'sections'> {
  /** The sums over all sections and allocations. */
  price_levels?: (SeatCounts & { price_level: string })[];
  sections: SectionCounts[];
}

/** A range of adjacent seats in one row. */
export interface SeatBlock {
  seat_index: number;
  seat_count: number;
  row?: string;
  /** The name of each seat, if they have labels. */
  seats?: string[];
}

/** A range of seats with one class. A seat in no range is public, has no price level and is not accessible. */
export interface ClassRun {
  seat_index: number;
  seat_count: number;
  allocation?: string;
  price_level?: string;
  accessible?: true;
}

/** The rows, aisles and labels of a show. */
export interface Layout {
  show: number;
  sections: (Pick<SectionMap, 'section_id' | 'section' | 'is_pool' | 'capacity'> & {
    blocks?: SeatBlock[];
    classes?: ClassRun[];
  })[];
}

interface SeatRun {
  seat_index: number;
  seat_count: number;
  state: keyof typeof SEAT_STATE_CODES;
}

/** A seat map as the HTTP API sends it. With since, it has only the sections that have changed. */
export interface SeatMapBody extends Omit<SeatMap, 'sections'> {
  since?: string;
  sections: (Omit<SectionMap, 'states'> & { states?: string; changes?: SeatRun[] })[];
}

/** Returns the state of a seat, or none if the section has no such seat. */
export function getSeatState({ states, capacity }: SectionMap, seatIndex: number): SeatState {
  const byte = seatIndex < capacity ? states[seatIndex >> 2] : undefined;
  return byte === undefined ? 'none' : getSeatStateName(((byte >> (2 * (seatIndex & 3))) & 3) + 1);
}

function applyRuns(earlierStates: Uint8Array | undefined, runs: readonly SeatRun[]): Uint8Array {
  const states = Buffer.from(earlierStates ?? []);
  for (const run of runs) {
    for (let seat = run.seat_index; seat < run.seat_index + run.seat_count; seat++) {
      const shift = 2 * (seat & 3);
      states[seat >> 2] = (states.readUInt8(seat >> 2) & ~(3 << shift)) | ((SEAT_STATE_CODES[run.state] - 1) << shift);
    }
  }
  return states;
}

/** Returns the full map of a response. It does not modify previous. */
export function decodeSeatMap({ since, ...body }: SeatMapBody, previous?: SeatMap): SeatMap {
  const earlierSections = since === undefined ? [] : (previous?.sections ?? []);
  const sections = new Map(earlierSections.map((section) => [section.section_id, section]));
  for (const { changes, ...section } of body.sections) {
    const states = changes
      ? applyRuns(sections.get(section.section_id)?.states, changes)
      : Buffer.from(section.states ?? '', 'base64');
    sections.set(section.section_id, { ...section, states });
  }
  return { ...body, sections: [...sections.values()].sort((first, second) => first.section_id - second.section_id) };
}
