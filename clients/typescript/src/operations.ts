import { createNameLookup, EVENT_FLAGS, SALE_STATE_CODES, TABLE_CODES, type UnknownName } from './codes.js';
import { NotAppliedError, OutcomeUnknownError, RejectionError } from './errors.js';
import { copyEventFields, getSeatStateName, MAX_EVENT_COUNT } from './events.js';
import { SearchCatalog } from './search-catalog.js';
import type {
  Event,
  Id,
  RequestOptions,
  Result,
  SaleState,
  SeatClass,
  SeatKey,
  Seats,
  SeatState,
  SectionKey,
  ShowSelection,
} from './types.js';

const SEAT_LABEL_SEPARATOR = '\x1f';
const CLASS_SCAN_SIZE = 8;
const INITIAL_RESERVATION_READ_COUNT = 8;

/** The rejections of confirm_reservation that the cluster records under the operation ID. */
const FINAL_PAYMENT_STATUSES: ReadonlySet<Result['status']> = new Set([
  'already_confirmed',
  'hold_expired',
  'hold_suspended',
  'reservation_ended',
  'reservation_not_found',
  'show_cancelled',
  'show_not_found',
] as const);
const SEAT_OPERATIONS = new Set(['hold', 'confirm', 'release', 'extend', 'refund', 'transfer']);

const getSaleStateName = createNameLookup(SALE_STATE_CODES);
const getTableName = createNameLookup(TABLE_CODES);

/** One request that replaces all requests of a call, if it is sufficient when the call leaves the queue. */
export interface Replacement {
  events: readonly Event[];
  isSufficient: () => boolean;
  isUsed: boolean;
}

/** Sends one request of a call. */
export type SubmitFunction = (events: readonly Event[], replacement?: Replacement) => Promise<Result[]>;

/** Seats of one reservation. */
export interface ReservedSeats extends Seats {
  reservationId: Id;
}

/** The arguments of hold. */
export interface HoldArguments extends ReservedSeats, SeatClass {
  customerId: Id;
  /** The lifetime of the hold. The default is 15 minutes, or the show's hold limit if that is shorter. */
  timeoutSeconds?: number;
  /** A hold that was released or has expired throws reservation_ended. A new number holds again. The default is 0. */
  attempt?: number;
  /** At most 32 bytes. */
  userData?: Uint8Array;
}

/** The arguments of holdBestAvailable. */
export interface BestAvailableArguments extends Omit<HoldArguments, 'seat'> {
  /** Distinguishes several groups of one reservation in one section, from 0 (the default) to 255. */
  orderLine?: number;
}

/** The arguments of holdBestAvailableInSections. The product of the lengths of the lists is at most 64. */
export interface SearchArguments extends Omit<BestAvailableArguments, 'section'> {
  sections: readonly number[];
  /** Replaces priceLevel. The levels are tried in order within each section. */
  priceLevels?: readonly string[];
}

/** The arguments of holdInShow. */
export interface ShowSearchArguments extends Omit<BestAvailableArguments, 'section'>, ShowSelection {}

/** Says when holdInShow searches a section. */
export interface SectionRanking {
  /** Rank 1 is searched first, and sections without a rank last. Equal ranks are in the order of their IDs. */
  rank?: number;
  /** The name of a set of sections, with 1 to 16 bytes of UTF-8. */
  group?: string;
}

/** The arguments that the operations on held or sold seats share. */
export interface SaleArguments extends ReservedSeats {
  /** @deprecated A redelivery throws already_applied. Use confirmPayment or applyEvent, which return that status. */
  operationId?: Id;
}

/** The arguments of transfer. */
export interface TransferArguments extends SaleArguments {
  targetReservationId: Id;
  /** The recipient. */
  customerId: Id;
  /** Replaces the tickets' user data unless it is all zero. */
  userData?: Uint8Array;
}

/** The seats that an operation changed. Pass it to confirm, release, extend, refund or transfer. */
export interface SeatsResult extends ReservedSeats {
  /** repeated means that the effect was already in place. */
  status: 'ok' | 'repeated';
  state: SeatState;
  /** Unix seconds, or 0 if the seats are not held. */
  expiresAt: number;
}

/** The arguments of an operation on a whole reservation. */
export interface ReservationArguments {
  reservationId: Id;
  /** Restricts the operation to the seats of this show. */
  show?: number;
  /** The operation fails unless the reservation belongs to this customer. */
  customerId?: Id;
  /** @deprecated A redelivery throws already_applied. Use confirmPayment or applyEvent, which return that status. */
  operationId?: Id;
}

/** The outcome of an operation on a whole reservation. quantity counts its seats, and expiresAt is the earliest. */
export type ReservationResult = Pick<SeatsResult, 'status' | 'state' | 'quantity' | 'expiresAt'>;

/** The arguments of confirmPayment. */
export interface Payment {
  show: number;
  reservationId: Id;
  /** The operation ID: the same for each delivery of one payment, and another for each other payment. */
  paymentId: Id;
}

/** The result of confirmPayment. With already_applied, quantity is 0. */
export interface PaymentResult extends Pick<Result, 'state' | 'quantity'> {
  status: 'ok' | 'repeated' | 'already_applied';
}

/** One seat of a reservation. */
export interface Ticket extends SeatKey {
  state: SeatState;
  /** Unix seconds, or 0 if the seat is not held. */
  expiresAt: number;
}

/** One seat of a seated section. The IDs and the user data are zero unless it is held or sold. */
export interface SeatDetails extends Ticket {
  reservationId: Id;
  customerId: Id;
  userData: Uint8Array;
}

/** The seat counts of a section. */
export interface Availability {
  isPool: boolean;
  capacity: number;
  free: number;
  held: number;
  sold: number;
  blocked: number;
}

/** The settings of a show. */
export interface Show {
  saleState: SaleState | UnknownName;
  /** 0 means no limit. */
  customerLimit: number;
  holdLimitSeconds: number;
  sectionCount: number;
  /** The highest section ID plus 1. */
  sectionIdLimit: number;
  /** Differs from that of every deleted show with the same ID. Only release 0.2 left such IDs reusable. */
  incarnation: number;
}

/** One result of listShows. */
export interface ListedShow extends Omit<Show, 'incarnation'> {
  show: number;
}

/** The allocations and price levels of a show in the order of their creation, and what its customer limit counts. */
export interface SaleSettings {
  allocations: { allocation: string; saleState: SaleState | UnknownName }[];
  priceLevels: string[];
  /** 0 means no group. */
  limitGroup: number;
  countsTransfers: boolean;
  /** The show has a customer limit, and refuses holds without a customer ID. */
  requiresCustomerId: boolean;
}

/** Returns whether the event of result was applied, or its effect was already in place. */
export function isSuccess(result: Result): boolean {
  return result.status === 'ok' || result.status === 'repeated';
}

function isApplied(result: Result): boolean {
  return isSuccess(result) || result.status === 'already_applied';
}

function linkEvents(events: readonly Event[]): Event[] {
  return events.map((event, index) => {
    const flags = (event.flags ?? 0) & ~EVENT_FLAGS.linked;
    return { ...copyEventFields(event), flags: index < events.length - 1 ? flags | EVENT_FLAGS.linked : flags };
  });
}

function decodeWords({ payload }: Result): [number, number, number, number] {
  const bytes = Buffer.from(payload, 'hex');
  return [bytes.readUInt32LE(0), bytes.readUInt32LE(4), bytes.readUInt32LE(8), bytes.readUInt32LE(12)];
}

function decodeName({ payload }: Result): string {
  return Buffer.from(payload, 'hex').toString().replace(/\0+$/, '');
}

/** Throws for an absent argument, which would be encoded as 0 and so select a real show, seat or customer. */
function checkTypes(expectedType: 'number' | 'string', values: Record<string, unknown>): void {
  for (const [name, value] of Object.entries(values)) {
    if (typeof value !== expectedType) {
      const message = `not applied: ${name} has the type ${typeof value}; expected ${expectedType}`;
      throw new NotAppliedError('invalid_request', message);
    }
  }
}

/** Throws if a sales event lacks its seats or the recipient of a transfer, or has an undefined show. */
function checkSaleFields(event: Event): void {
  const { operation, show, section, seat, customerId } = event;
  if (SEAT_OPERATIONS.has(operation)) checkTypes('number', { show, section, seat });
  else if ('show' in event) checkTypes('number', { show });
  if (operation.startsWith('transfer')) checkTypes('string', { customerId });
}

/** Throws for the first rejection that is not merely the consequence of another one. */
function checkResults(events: readonly Event[], results: readonly Result[], isAccepted = isSuccess): void {
  const index = results.findIndex((result) => !isAccepted(result) && result.status !== 'linked_event_failed');
  checkResult(events, results, index);
}

function checkResult(events: readonly Event[], results: readonly Result[], index: number): void {
  const event = events[index];
  const result = results[index];
  if (event === undefined || result === undefined || isSuccess(result)) return;
  const fullTable = result.status === 'state_full' ? getTableName(result.quantity) : undefined;
  throw new RejectionError(event.operation, result.status, index, fullTable);
}

const MAX_PRICE_LEVEL_COUNT = 63;
/** One request reads all price levels of most shows. */
const PRICE_LEVELS_PER_REQUEST = 16;

/** The rejections that say nothing about the other sections, the most useful first. */
const SECTION_REJECTIONS = ['reservation_conflict', 'temporarily_held', 'no_adjacent_seats', 'sold_out'];

/** Returns the index of the result that describes a best available hold over several sections. */
function selectDecisiveResult(results: readonly Result[]): number {
  const ranks = results.map((result) => {
    if (isSuccess(result)) return 0;
    if (result.status === 'work_limit_exceeded') return 1;
    return SECTION_REJECTIONS.includes(result.status) ? 3 + SECTION_REJECTIONS.indexOf(result.status) : 2;
  });
  return ranks.indexOf(Math.min(...ranks));
}

function decodeShow(result: Result): Omit<Show, 'incarnation'> {
  const [customerLimit, holdLimitSeconds, sectionCount, sectionIdLimit] = decodeWords(result);
  const saleState = getSaleStateName(result.quantity);
  return { saleState, customerLimit, holdLimitSeconds, sectionCount, sectionIdLimit };
}

function describeSeats({ show, section, reservationId }: ReservedSeats, result: Result): SeatsResult {
  const { status, state, seat, quantity, expiresAt } = result;
  return { show, section, seat, quantity, reservationId, status: status as SeatsResult['status'], state, expiresAt };
}

/** Throws for a missing section or a pool. The cluster would reject only that event of a search, and try the rest. */
function checkSections(sections: readonly number[], lookupResults: readonly Result[]): void {
  for (const [index, result] of lookupResults.entries()) {
    const isPool = isSuccess(result) && result.quantity === 1;
    if (!isPool && result.status !== 'section_not_found') continue;
    const error = new RejectionError('hold_best_available', isPool ? 'wrong_section_kind' : result.status, index);
    error.message += ` for section ${String(sections[index])}`;
    throw error;
  }
}

/** Further requests search the sections that the work budget of one request did not reach. */
async function searchSections(events: readonly Event[], submit: SubmitFunction): Promise<Result[]> {
  const results = await submit(events);
  let index = selectDecisiveResult(results);
  for (let searchedCount = 0; results[index]?.status === 'work_limit_exceeded' && index > searchedCount;) {
    searchedCount = index;
    results.splice(index, Infinity, ...(await submit(events.slice(index))));
    index = selectDecisiveResult(results);
  }
  return results;
}

function describeSearch(events: readonly Event[], results: readonly Result[]): SeatsResult {
  const index = selectDecisiveResult(results);
  checkResult(events, results, index);
  return describeSeats(events[index] as ReservedSeats, results[index] as Result);
}

/**
 * The reservation operations, built on submit. Each throws a RejectionError if the cluster rejects it.
 * Code that takes an Operations can be tested with a subclass that needs no cluster.
 */
export abstract class Operations {
  readonly #catalog = new SearchCatalog();

  /** Sends 1 to 64 events as one request, and returns one result each. */
  abstract submit(events: readonly Event[], options?: RequestOptions): Promise<Result[]>;

  /** Runs a call that sends requests one after another. A Client applies no later call between them. */
  protected runSequence<Outcome>(
    sendRequests: (submit: SubmitFunction) => Promise<Outcome>,
    options?: RequestOptions,
  ): Promise<Outcome> {
    return sendRequests((events) => this.submit(events, options));
  }

  /** Applies any one event. The redelivery of one with an operationId returns already_applied, and no seats. */
  async applyEvent(event: Event, options?: RequestOptions): Promise<Result> {
    checkSaleFields(event);
    const [result] = await this.#submitChecked([event], options, isApplied);
    return result as Result;
  }

  /**
   * Applies 1 to 64 events as one chain: all of them or none. If the chain had applied before, one result is
   * already_applied, and the others are linked_event_failed.
   */
  async applyChain(events: readonly Event[], options?: RequestOptions): Promise<Result[]> {
    events.forEach(checkSaleFields);
    return this.#submitChecked(linkEvents(events), options, isApplied);
  }

  /** @deprecated It throws already_applied. Use applyEvent, which returns that status. */
  apply(event: Event, options?: RequestOptions): Promise<Result> {
    return this.#submitOne(event, options);
  }

  /** @deprecated It throws already_applied. Use applyChain, which returns that status. */
  async applyAll(events: readonly Event[], options?: RequestOptions): Promise<Result[]> {
    return this.#submitChecked(linkEvents(events), options);
  }

  /**
   * Sells the seats that a reservation holds in a show. The outcome describes the payment, with all its deliveries:
   * capture it after a result, void it after a RejectionError, and repeat the call after an OutcomeUnknownError.
   */
  async confirmPayment({ show, reservationId, paymentId }: Payment, options?: RequestOptions): Promise<PaymentResult> {
    checkTypes('number', { show });
    checkTypes('string', { reservationId, paymentId });
    if (/^[0-]+$/.test(paymentId)) {
      throw new NotAppliedError('invalid_request', 'not applied: paymentId is zero; expected the ID of the payment');
    }
    try {
      const event = { operation: 'confirm_reservation', show, reservationId, operationId: paymentId } as const;
      const { status, state, quantity } = await this.applyEvent(event, options);
      return { status: status as PaymentResult['status'], state, quantity };
    } catch (error) {
      if (!(error instanceof NotAppliedError) || error.code === 'invalid_request') throw error;
      if (error instanceof RejectionError && FINAL_PAYMENT_STATUSES.has(error.status)) throw error;
      throw new OutcomeUnknownError(error.code, `the payment is undecided: ${error.message}`, { cause: error });
    }
  }

  /**
   * Rejects a payment that was not sent, as after a rejection by resolveSeat, so that no redelivery buys a seat with it
   * within an hour. Void the payment once this resolves. The RejectionError operation_id_conflict means that an earlier
   * delivery has sold seats. After any other error, repeat the call.
   */
  async voidPayment({ show, reservationId, paymentId }: Payment, options?: RequestOptions): Promise<void> {
    checkTypes('number', { show });
    checkTypes('string', { reservationId, paymentId });
    try {
      const fields = { flags: EVENT_FLAGS.void, show, section: 0, seat: 0, reservationId, operationId: paymentId };
      await this.applyEvent({ operation: 'confirm', ...fields }, options);
    } catch (error) {
      if (!(error instanceof RejectionError) || error.status === 'operation_id_conflict') throw error;
      if (error.status === 'reservation_ended' || error.status === 'channel_mismatch') return;
      throw new OutcomeUnknownError(error.code, `the payment is not rejected yet: ${error.message}`, { cause: error });
    }
  }

  /** Holds free seats, or tickets of a pool. */
  hold(hold: HoldArguments, options?: RequestOptions): Promise<SeatsResult> {
    return this.#changeSeats('hold', hold, options);
  }

  /** Holds the best adjacent seats of a seated section. */
  holdBestAvailable(hold: BestAvailableArguments, options?: RequestOptions): Promise<SeatsResult> {
    return this.#changeSeats('hold_best_available', { ...copyEventFields(hold), seat: hold.orderLine ?? 0 }, options);
  }

  /**
   * Holds adjacent seats in the best section of a show that has them, or else tickets of a pool, with one event.
   * A retry returns the same seats. The rejection is sold_out only if each selected section is sold out.
   */
  async holdInShow(search: ShowSearchArguments, options?: RequestOptions): Promise<SeatsResult> {
    const hold = { ...copyEventFields(search), seat: search.orderLine ?? 0 };
    checkTypes('number', { show: hold.show });
    if ('sections' in search && search.sections !== undefined) {
      throw new NotAppliedError(
        'invalid_request',
        'not applied: sections is set; expected sectionRange or sectionGroup',
      );
    }
    const result = await this.applyEvent({ ...hold, operation: 'hold_in_show' }, options);
    return describeSeats({ ...hold, section: decodeWords(result)[0] }, result);
  }

  /** Replaces both the rank and the group of a seated section. It needs the admin role. */
  async setSectionRanking(ranking: SectionKey & SectionRanking, options?: RequestOptions): Promise<void> {
    const { show, section, rank = 0, group } = ranking;
    checkTypes('number', { show, section });
    const event: Event = { operation: 'set_section_ranking', show, section, value: rank };
    await this.applyEvent(group === undefined ? event : { ...event, sectionGroup: group }, options);
  }

  /** Reads the rank and the group of a section. */
  async getSectionRanking({ show, section }: SectionKey, options?: RequestOptions): Promise<SectionRanking> {
    checkTypes('number', { show, section });
    const result = await this.applyEvent({ operation: 'lookup_section_ranking', show, section }, options);
    const group = decodeName(result);
    return { ...(result.seat !== 0 && { rank: result.seat }), ...(group !== '' && { group }) };
  }

  /**
   * Holds the best adjacent seats in the first of 1 to 64 sections that has them. A retry returns the same
   * seats. If every section is rejected, the rejection describes all of them: it is sold_out only if each is.
   * If it may take several requests, later calls are sent after it has ended.
   */
  async holdBestAvailableInSections(search: SearchArguments, options?: RequestOptions): Promise<SeatsResult> {
    const { orderLine = 0 } = search;
    const sections = search.sections.slice();
    const priceLevels = search.priceLevels?.slice();
    const hold = copyEventFields(search);
    const events = sections.flatMap((section) => {
      checkTypes('number', { show: hold.show, section });
      const flags = EVENT_FLAGS.exclusiveLine;
      const event = { ...hold, operation: 'hold_best_available', flags, section, seat: orderLine } as const;
      return priceLevels?.map((priceLevel) => ({ ...event, priceLevel })) ?? [event];
    });
    if (events.length <= 1) return describeSearch(events, await this.submit(events, options));
    // The cluster checks a single price level in every event.
    const hasSeveralLevels = priceLevels !== undefined && priceLevels.length > 1;
    const targets = hasSeveralLevels ? events : sections.map((section) => ({ show: hold.show, section }));
    return this.runSequence(async (submit) => {
      const lookups = sections.map((section): Event => ({
        operation: 'lookup_availability',
        show: hold.show,
        section,
      }));
      const replacement: Replacement = {
        events,
        isUsed: false,
        isSufficient: () => this.#catalog.fitsOneRequest(targets),
      };
      const results = await submit(lookups, replacement);
      if (replacement.isUsed) {
        if (results.some(({ status }) => status === 'work_limit_exceeded')) this.#catalog.clear();
        return describeSearch(events, results);
      }
      checkSections(sections, results);
      if (hasSeveralLevels) await this.#checkPriceLevels(hold.show, sections[0] as number, priceLevels, submit);
      for (const target of targets) {
        const result = results[sections.indexOf(target.section)] as Result;
        if (isSuccess(result)) this.#catalog.recordCapacity(target, result.seat);
      }
      return describeSearch(events, await searchSections(events, submit));
    }, options);
  }

  /** Throws if the show lacks a price level. The cluster would reject only that event of a search, and try the rest. */
  async #checkPriceLevels(
    show: number,
    section: number,
    priceLevels: readonly string[],
    submit: SubmitFunction,
  ): Promise<void> {
    const missingNames = new Set(priceLevels);
    // The cluster resolves a decomposed name, because it also tries its composed form.
    for (const priceLevel of priceLevels.filter((name) => name !== name.normalize())) {
      const results = await submit([{ operation: 'lookup_availability', show, section, priceLevel }]);
      if (results.every(isSuccess)) missingNames.delete(priceLevel);
    }
    for (let firstNumber = 1; firstNumber <= MAX_PRICE_LEVEL_COUNT; firstNumber += PRICE_LEVELS_PER_REQUEST) {
      const lookups = Array.from({ length: PRICE_LEVELS_PER_REQUEST }, (_, index): Event => {
        return { operation: 'lookup_price_level', show, value: firstNumber + index };
      });
      for (const result of await submit(lookups)) {
        if (!isSuccess(result)) {
          const index = priceLevels.findIndex((name) => missingNames.has(name));
          const error = new RejectionError('hold_best_available', result.status, index);
          error.message += ` for price level ${JSON.stringify(priceLevels[index])}`;
          throw error;
        }
        missingNames.delete(decodeName(result));
        if (missingNames.size === 0) return;
      }
    }
  }

  /** Sells held seats. User data that is not all zero replaces the hold's. A checkout calls confirmPayment instead. */
  confirm(seats: SaleArguments & { userData?: Uint8Array }, options?: RequestOptions): Promise<SeatsResult> {
    return this.#changeSeats('confirm', seats, options);
  }

  /** Frees held seats. */
  release(seats: SaleArguments, options?: RequestOptions): Promise<SeatsResult> {
    return this.#changeSeats('release', seats, options);
  }

  /** Makes held seats expire timeoutSeconds from now. It never shortens a hold. */
  async extend(seats: SaleArguments & { timeoutSeconds: number }, options?: RequestOptions): Promise<SeatsResult> {
    checkTypes('number', { timeoutSeconds: seats.timeoutSeconds });
    return this.#changeSeats('extend', seats, options);
  }

  /** Frees sold seats. */
  refund(seats: SaleArguments, options?: RequestOptions): Promise<SeatsResult> {
    return this.#changeSeats('refund', seats, options);
  }

  /** Moves sold seats to another reservation and customer. The result names the target reservation. */
  async transfer(transfer: TransferArguments, options?: RequestOptions): Promise<SeatsResult> {
    checkTypes('string', { customerId: transfer.customerId });
    const reservationId = transfer.targetReservationId;
    return { ...(await this.#changeSeats('transfer', transfer, options)), reservationId };
  }

  /** Sells all seats of a reservation, or none. A checkout calls confirmPayment instead. */
  confirmReservation(
    order: ReservationArguments & { userData?: Uint8Array },
    options?: RequestOptions,
  ): Promise<ReservationResult> {
    return this.#changeReservation('confirm_reservation', order, options);
  }

  /** Frees the held seats of a reservation, and removes its expired holds. It applies once per ID or releaseAttempt. */
  releaseReservation(
    order: ReservationArguments & { releaseAttempt?: number },
    options?: RequestOptions,
  ): Promise<ReservationResult> {
    // The field attempt is ignored, so that a hold's arguments can be passed.
    const { releaseAttempt: value } = order;
    const fields = value === undefined ? order : { ...copyEventFields(order), value };
    return this.#changeReservation('release_reservation', fields, options);
  }

  /** Makes all held seats of a reservation expire timeoutSeconds from now, or none. */
  async extendReservation(
    order: ReservationArguments & { timeoutSeconds: number },
    options?: RequestOptions,
  ): Promise<ReservationResult> {
    checkTypes('number', { timeoutSeconds: order.timeoutSeconds });
    return this.#changeReservation('extend_reservation', order, options);
  }

  /** Frees the sold seats of a reservation. A second refund needs applyEvent with an operationId. */
  refundReservation(order: ReservationArguments, options?: RequestOptions): Promise<ReservationResult> {
    return this.#changeReservation('refund_reservation', order, options);
  }

  /** Moves all sold seats of a reservation, or none. A second transfer to the same target needs applyEvent. */
  async transferReservation(
    transfer: ReservationArguments & Pick<TransferArguments, 'targetReservationId' | 'customerId' | 'userData'>,
    options?: RequestOptions,
  ): Promise<ReservationResult> {
    checkTypes('string', { targetReservationId: transfer.targetReservationId, customerId: transfer.customerId });
    return this.#changeReservation('transfer_reservation', transfer, options);
  }

  /** Opens, pauses, closes or cancels a sale. It needs the admin role. */
  async setSaleState(show: number, state: SaleState, options?: RequestOptions): Promise<void> {
    checkTypes('number', { show });
    await this.applyEvent({ operation: 'set_sale_state', show, value: SALE_STATE_CODES[state] }, options);
  }

  /** Opens, pauses or closes the sale of an allocation. It needs the admin role. */
  async setAllocationState(
    show: number,
    allocation: string,
    state: SaleState,
    options?: RequestOptions,
  ): Promise<void> {
    checkTypes('number', { show });
    checkTypes('string', { allocation });
    await this.applyEvent(
      { operation: 'set_allocation_state', show, allocation, value: SALE_STATE_CODES[state] },
      options,
    );
  }

  /**
   * Deletes a show whose sale is closed, with its sections, labels and tickets. Its ID cannot be used again.
   * While it has a held or sold seat, that needs force. It needs the admin role.
   */
  async deleteShow({ show, force }: { show: number; force?: boolean }, options?: RequestOptions): Promise<void> {
    checkTypes('number', { show });
    await this.applyEvent({ operation: 'delete_show', show, value: force === true ? 1 : 0 }, options);
  }

  /** Reads one seat of a seated section. */
  async getSeat({ show, section, seat }: SeatKey, options?: RequestOptions): Promise<SeatDetails> {
    checkTypes('number', { show, section, seat });
    const events = [0, 1, 2, 3].map((value): Event => ({
      operation: 'lookup',
      show,
      section,
      seat,
      quantity: 1,
      value,
    }));
    const [first, second, third, fourth] = (await this.#submitChecked(events, options)) as [
      Result,
      Result,
      Result,
      Result,
    ];
    const { state, expiresAt, payload: reservationId } = first;
    const userData = Uint8Array.from(Buffer.from(third.payload + fourth.payload, 'hex'));
    return { show, section, seat, state, expiresAt, reservationId, customerId: second.payload, userData };
  }

  /** Reads the states of 1 to 64 seats of a seated section. */
  async scanSeats({ show, section, seat, quantity }: Seats, options?: RequestOptions): Promise<SeatState[]> {
    checkTypes('number', { show, section, seat });
    const { payload } = await this.applyEvent({ operation: 'scan_seats', show, section, seat, quantity }, options);
    const bytes = Buffer.from(payload, 'hex');
    return Array.from({ length: quantity }, (_, index) =>
      getSeatStateName(((bytes.readUInt8(index >> 2) >> (2 * (index & 3))) & 3) + 1),
    );
  }

  /** Reads the classes of 1 to 512 seats. */
  async getSeatClasses({ show, section, seat, quantity }: Seats, options?: RequestOptions): Promise<SeatClass[]> {
    checkTypes('number', { show, section, seat });
    const events: Event[] = [];
    for (let offset = 0; offset < quantity && events.length <= MAX_EVENT_COUNT; offset += CLASS_SCAN_SIZE) {
      const scanned = { seat: seat + offset, quantity: Math.min(CLASS_SCAN_SIZE, quantity - offset) };
      events.push({ operation: 'scan_classes', show, section, ...scanned });
    }
    const results = await this.#submitChecked(events, options);
    const codes = Buffer.from(results.map((result) => result.payload).join(''), 'hex');
    const { allocations, priceLevels } = await this.getSaleSettings(show, options);
    return Array.from({ length: quantity }, (_, index) => {
      const code = codes.readUInt16LE(2 * index);
      const priceLevel = priceLevels[((code >> 4) & 63) - 1];
      const seatClass = { allocation: allocations[code & 15]?.allocation ?? '', accessible: (code & 1024) !== 0 };
      return priceLevel === undefined ? seatClass : { ...seatClass, priceLevel };
    });
  }

  /** Reads the allocations, the price levels and the limit scope of a show, from one state. */
  async getSaleSettings(show: number, options?: RequestOptions): Promise<SaleSettings> {
    checkTypes('number', { show });
    const createLookups = (operation: Event['operation'], firstNumber: number, length: number) =>
      Array.from({ length }, (_, index) => ({ operation, show, value: firstNumber + index }));
    for (let requestedCount = 1; ;) {
      const [result, ...allocations] = (await this.#submitChecked(
        [{ operation: 'lookup_sale_settings', show }, ...createLookups('lookup_allocation', 0, requestedCount)],
        options,
      )) as [Result, ...Result[]];
      const [allocationCount, priceLevelCount, limitGroup] = decodeWords(result);
      if (allocationCount > requestedCount) {
        requestedCount = allocationCount;
        continue;
      }
      // The name of a price level never changes.
      const nameLookups = createLookups('lookup_price_level', 1, priceLevelCount);
      const priceLevels = priceLevelCount === 0 ? [] : await this.#submitChecked(nameLookups, options);
      return {
        allocations: allocations.map((entry) => ({
          allocation: decodeName(entry),
          saleState: getSaleStateName(entry.quantity),
        })),
        priceLevels: priceLevels.map(decodeName),
        limitGroup,
        countsTransfers: result.quantity === 1,
        requiresCustomerId: result.state === getSeatStateName(1),
      };
    }
  }

  /** Reads the seat counts of a section, or of the seats that a class selects in it. */
  async getAvailability(selection: SectionKey & SeatClass, options?: RequestOptions): Promise<Availability> {
    const { show, section, allocation, priceLevel, accessible } = selection;
    checkTypes('number', { show, section });
    const event = { operation: 'lookup_availability', show, section, allocation, priceLevel, accessible } as Event;
    const result = await this.applyEvent(event, options);
    const [free, held, sold, blocked] = decodeWords(result);
    return { isPool: result.quantity === 1, capacity: result.seat, free, held, sold, blocked };
  }

  /** Reads the settings of a show. */
  async getShow(show: number, options?: RequestOptions): Promise<Show> {
    checkTypes('number', { show });
    const result = await this.applyEvent({ operation: 'lookup_show', show }, options);
    return { ...decodeShow(result), incarnation: result.seat };
  }

  /** Yields the shows with an ID of at least firstShow, in ascending order. options applies to each request. */
  async *listShows(firstShow = 0, options?: RequestOptions): AsyncGenerator<ListedShow> {
    const createEvent = (show: number): Event => ({ operation: 'list_shows', show });
    for await (const result of this.#readList(firstShow, createEvent, 'show_not_found', options)) {
      yield { show: result.seat, ...decodeShow(result) };
    }
  }

  /** Yields the section IDs of a show in ascending order. */
  async *listSections(show: number, options?: RequestOptions): AsyncGenerator<number> {
    checkTypes('number', { show });
    const createEvent = (section: number): Event => ({ operation: 'list_sections', show, section });
    for await (const result of this.#readList(0, createEvent, 'section_not_found', options)) yield result.seat;
  }

  /**
   * Reads the seats of a reservation, oldest first, from one state. If that takes several
   * requests, it repeats them until they agree. options applies to each request.
   */
  async getReservation(reservationId: Id, options?: RequestOptions): Promise<Ticket[]> {
    for (let readCount = INITIAL_RESERVATION_READ_COUNT; ;) {
      const events = Array.from({ length: readCount }, (_, value): Event => ({
        operation: 'lookup_reservation',
        reservationId,
        value,
      }));
      const requests: Promise<Result[]>[] = [];
      for (let start = 0; start < readCount; start += MAX_EVENT_COUNT) {
        requests.push(this.submit(events.slice(start, start + MAX_EVENT_COUNT), options));
      }
      const results = (await Promise.all(requests)).flat();
      checkResults(events, results.slice(0, 1));
      const seatCount = results[0]?.quantity ?? 0;
      const tickets = results.filter(isSuccess).map((result): Ticket => {
        const [show, section] = decodeWords(result);
        return { show, section, seat: result.seat, state: result.state, expiresAt: result.expiresAt };
      });
      // Words 2 and 3 are a digest of all seats. They are 0 in a small reservation, which one request reads.
      const digests = new Set(results.filter(isSuccess).map((result) => decodeWords(result).slice(2).join()));
      if (tickets.length === seatCount && digests.size === 1) return tickets;
      readCount = seatCount;
    }
  }

  /** Returns the ID of the section with label. It can be cached until the show is deleted. */
  async resolveSection(show: number, label: string, options?: RequestOptions): Promise<number> {
    checkTypes('number', { show });
    return (await this.applyEvent({ operation: 'resolve_section_label', show, label }, options)).seat;
  }

  /** Returns the index of the seat with the labels row and seatName. */
  async resolveSeat(
    { show, section }: SectionKey,
    row: string,
    seatName: string,
    options?: RequestOptions,
  ): Promise<number> {
    checkTypes('number', { show, section });
    const label = row + SEAT_LABEL_SEPARATOR + seatName;
    return (await this.applyEvent({ operation: 'resolve_seat_label', show, section, label }, options)).seat;
  }

  async *#readList(
    firstId: number,
    createEvent: (firstId: number) => Event,
    endStatus: Result['status'],
    options: RequestOptions | undefined,
  ): AsyncGenerator<Result> {
    for (let nextId = firstId; nextId !== 2 ** 32;) {
      const events = Array.from({ length: MAX_EVENT_COUNT }, (_, value) => ({ ...createEvent(nextId), value }));
      const results = await this.submit(events, options);
      for (const [index, result] of results.entries()) {
        if (result.status === endStatus) return;
        checkResult(events, results, index);
        yield result;
        nextId = result.seat + 1;
      }
    }
  }

  async #submitChecked(
    events: readonly Event[],
    options: RequestOptions | undefined,
    isAccepted = isSuccess,
  ): Promise<Result[]> {
    const results = await this.submit(events, options);
    checkResults(events, results, isAccepted);
    return results;
  }

  async #submitOne(event: Event, options: RequestOptions | undefined): Promise<Result> {
    const [result] = await this.#submitChecked([event], options);
    return result as Result;
  }

  async #changeReservation(
    operation: Event['operation'],
    order: ReservationArguments,
    options: RequestOptions | undefined,
  ): Promise<ReservationResult> {
    if ('show' in order) checkTypes('number', { show: order.show });
    const { status, state, quantity, expiresAt } = await this.#submitOne(
      { ...copyEventFields(order), operation },
      options,
    );
    return { status: status as ReservationResult['status'], state, quantity, expiresAt };
  }

  async #changeSeats(
    operation: Event['operation'],
    seats: ReservedSeats,
    options: RequestOptions | undefined,
  ): Promise<SeatsResult> {
    const fields = copyEventFields(seats);
    checkTypes('number', { show: fields.show, section: fields.section, seat: fields.seat });
    return describeSeats(fields, await this.#submitOne({ ...fields, operation }, options));
  }
}
