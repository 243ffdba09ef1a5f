import { createHash } from 'node:crypto';
import { createNameLookup, EVENT_FLAGS, OPERATION_CODES, SEAT_STATE_CODES, STATUS_CODES } from './codes.js';
import type { Event, Result } from './types.js';
import { checkInteger, createValueError, parseId } from './values.js';

/** The size of an encoded event in bytes. */
export const EVENT_SIZE = 128;
/** The size of an encoded result in bytes. */
export const RESULT_SIZE = 32;
/** The most events in one request. */
export const MAX_EVENT_COUNT = 64;

const USER_DATA_SIZE = 32;
const LABEL_SIZE = 48;
const CLASS_NAME_SIZE = 16;
const CLASS_NAME_OFFSETS = new Map([
  ['hold', 88],
  ['hold_best_available', 88],
  ['hold_in_show', 88],
  ['lookup_availability', 56],
  ['set_seat_class', 56],
  ['set_allocation_state', 56],
  ['set_allocation_capacity', 56],
  ['move_allocation', 56],
]);
const WHOLE_RESERVATION_OPERATIONS = new Set([
  'confirm_reservation',
  'release_reservation',
  'extend_reservation',
  'refund_reservation',
  'transfer_reservation',
]);
const SEARCH_BITS = { sectionRange: 1, sectionGroup: 2, priceLevels: 4 };
const MAX_U32 = 0xffff_ffff;
const ZERO_PAYLOAD = '0'.repeat(32);

const operationCodes = new Map<string, number>(Object.entries(OPERATION_CODES));
const getStatusName = createNameLookup(STATUS_CODES);

/** Returns the name of a seat state's code. */
export const getSeatStateName = createNameLookup(SEAT_STATE_CODES);

const EVENT_FIELD_NAMES = Object.keys({
  operation: 0,
  flags: 0,
  quantity: 0,
  seat: 0,
  show: 0,
  section: 0,
  timeoutSeconds: 0,
  value: 0,
  attempt: 0,
  reservationId: 0,
  customerId: 0,
  targetReservationId: 0,
  operationId: 0,
  userData: 0,
  label: 0,
  accessible: 0,
  allocation: 0,
  priceLevel: 0,
  targetAllocation: 0,
  priceLevels: 0,
  sectionRange: 0,
  sectionGroup: 0,
} satisfies Record<keyof Event, 0>) as (keyof Event)[];

/** Returns the current values of the event fields of source. Unlike a spread, it includes getters and inherited fields. */
export function copyEventFields<Source extends Partial<Event>>(
  source: Source,
): Pick<Source, keyof Source & keyof Event> {
  const fields: Record<string, unknown> = {};
  for (const name of EVENT_FIELD_NAMES) {
    const value = source[name];
    if (value !== undefined) fields[name] = value instanceof Uint8Array ? Uint8Array.from(value) : value;
  }
  return fields as Source;
}

/** Encodes the events of one request. It throws for a value that its field cannot represent. */
export function encodeEvents(events: readonly Event[]): Buffer {
  checkInteger('the event count', events.length, 1, MAX_EVENT_COUNT);
  // allocUnsafe takes small buffers from a pool, which alloc does not.
  const bytes = Buffer.allocUnsafe(events.length * EVENT_SIZE).fill(0);
  let offset = 0;
  for (const event of events) {
    writeEvent(bytes, offset, event);
    offset += EVENT_SIZE;
  }
  return bytes;
}

function writeEvent(bytes: Buffer, offset: number, event: Event): void {
  const operationCode = operationCodes.get(event.operation);
  if (operationCode === undefined) throw createValueError('operation', event.operation, 'a key of OPERATION_CODES');
  bytes[offset] = operationCode;
  bytes[offset + 1] = checkInteger('flags', event.flags ?? 0, 0, 0xff);
  bytes.writeUInt16LE(checkInteger('quantity', event.quantity ?? 0, 0, 0xffff), offset + 2);
  writeU32(bytes, offset + 4, 'seat', event.seat);
  writeU32(bytes, offset + 8, 'show', event.show);
  writeU32(bytes, offset + 12, 'section', event.section);
  writeU32(bytes, offset + 16, 'timeoutSeconds', event.timeoutSeconds);
  writeU32(bytes, offset + 20, 'value', event.value);
  // Other operations ignore attempt, so that a hold's arguments can be passed to its confirm.
  if (event.operation.startsWith('hold')) writeU32(bytes, offset + 20, 'attempt', event.attempt);
  writeId(bytes, offset + 24, 'reservationId', event.reservationId);
  writeId(bytes, offset + 40, 'customerId', event.customerId);
  writeId(bytes, offset + 88, 'targetReservationId', event.targetReservationId);
  writeId(bytes, offset + 104, 'operationId', event.operationId);
  const { userData, label } = event;
  if (userData !== undefined) {
    if (!(userData instanceof Uint8Array))
      throw createValueError('the type of userData', typeof userData, 'Uint8Array');
    checkInteger('the size of userData', userData.length, 0, USER_DATA_SIZE);
    bytes.set(userData, offset + 56);
  }
  if (label !== undefined) {
    if (userData !== undefined || event.targetReservationId !== undefined) {
      throw createValueError('label', label, 'no label in an event with userData or targetReservationId');
    }
    if (Buffer.byteLength(label) > LABEL_SIZE || label.includes('\0')) {
      throw createValueError('label', label, `at most ${LABEL_SIZE} bytes of UTF-8 without a zero byte`);
    }
    bytes.write(label, offset + 56);
  }
  if (event.show !== undefined && WHOLE_RESERVATION_OPERATIONS.has(event.operation)) {
    bytes[offset + 1] = bytes.readUInt8(offset + 1) | EVENT_FLAGS.oneShow;
  }
  if (event.accessible === false && (event.operation === 'hold' || event.operation === 'lookup_availability')) {
    throw createValueError('accessible', false, `true or no value: ${event.operation} cannot exclude accessible seats`);
  }
  if (event.accessible === true) bytes[offset + 1] = bytes.readUInt8(offset + 1) | EVENT_FLAGS.accessible;
  if (event.accessible !== undefined && event.operation === 'set_seat_class') bytes.writeUInt32LE(1, offset + 20);
  const secondName = event.targetAllocation ?? event.priceLevel;
  if (event.allocation !== undefined || secondName !== undefined) {
    writeClassNames(bytes, offset, event.operation, [event.allocation, secondName]);
  }
  if (event.operation === 'hold_in_show') writeShowSelection(bytes, offset, event);
  if (event.operation === 'hold_best_available') checkSingleSelection(event);
  if (event.operation === 'set_section_ranking' && event.sectionGroup !== undefined) {
    bytes.write(checkName(event.sectionGroup), offset + 56);
  }
}

/** Throws for a selection that a search of one section would ignore, and so hold other seats. */
function checkSingleSelection(event: Event): void {
  for (const name of ['priceLevels', 'sectionRange', 'sectionGroup'] as const) {
    // Each event of a list has one of its priceLevels as priceLevel.
    if (event[name] === undefined || (name === 'priceLevels' && event.priceLevel !== undefined)) continue;
    throw createValueError(name, event[name], 'no value in hold_best_available; use holdInShow');
  }
}

function checkName(name: string): string {
  if (name !== '' && Buffer.byteLength(name) <= CLASS_NAME_SIZE && !name.includes('\0')) return name;
  throw createValueError('a class name', name, `1 to ${CLASS_NAME_SIZE} bytes of UTF-8 without a zero byte`);
}

function digestName(name: string): Buffer {
  return createHash('sha256').update(checkName(name.normalize())).digest();
}

function writeShowSelection(bytes: Buffer, offset: number, event: Event): void {
  const { priceLevels, sectionRange, sectionGroup } = event;
  let searchBits = 0;
  if (event.section !== undefined) throw createValueError('section', event.section, 'sectionRange or sectionGroup');
  if (sectionRange !== undefined) {
    searchBits |= SEARCH_BITS.sectionRange;
    checkInteger('the length of sectionRange', sectionRange.length, 2, 2);
    for (const [index, section] of sectionRange.entries()) {
      bytes.writeUInt32LE(checkInteger('a bound of sectionRange', section, 0, MAX_U32), offset + 120 + 4 * index);
    }
  }
  if (sectionGroup !== undefined) {
    searchBits |= SEARCH_BITS.sectionGroup;
    digestName(sectionGroup).copy(bytes, offset + 120, 0, 8);
  }
  if (priceLevels !== undefined && event.priceLevel !== undefined) {
    throw createValueError('priceLevel', event.priceLevel, 'no value in an event with priceLevels');
  }
  if (priceLevels?.length === 1) {
    writeClassNames(bytes, offset, event.operation, [event.allocation, ...priceLevels.map(checkName)]);
  } else if (priceLevels !== undefined) {
    searchBits |= SEARCH_BITS.priceLevels;
    for (const digest of Array.from(new Set(priceLevels.map((name) => name.normalize())), digestName)) {
      for (let index = 0; index < CLASS_NAME_SIZE; index += 4) {
        bytes.writeInt32LE(bytes.readInt32LE(offset + 104 + index) ^ digest.readInt32LE(index), offset + 104 + index);
      }
    }
  }
  bytes.writeUInt32LE(searchBits, offset + 12);
}

/** Ignores the names in an operation that takes none, so that a hold's arguments can be passed to its confirm. */
function writeClassNames(bytes: Buffer, offset: number, operation: string, names: (string | undefined)[]): void {
  const namesOffset = CLASS_NAME_OFFSETS.get(operation);
  if (namesOffset === undefined) return;
  bytes[offset + 1] = bytes.readUInt8(offset + 1) | EVENT_FLAGS.classNames;
  for (const [index, name] of names.entries()) {
    const start = offset + namesOffset + index * CLASS_NAME_SIZE;
    bytes.fill(0, start, start + CLASS_NAME_SIZE);
    if (name !== undefined) bytes.write(checkName(name), start);
  }
}

function writeU32(bytes: Buffer, offset: number, name: string, value: number | undefined): void {
  if (value !== undefined) bytes.writeUInt32LE(checkInteger(name, value, 0, MAX_U32), offset);
}

function writeId(bytes: Buffer, offset: number, name: string, value: string | undefined): void {
  if (value !== undefined) bytes.write(parseId(name, value), offset, 'hex');
}

/** Decodes the results of one reply. They keep no reference to bytes. */
export function decodeResults(bytes: Buffer): Result[] {
  const results: Result[] = [];
  for (let offset = 0; offset < bytes.length; offset += RESULT_SIZE) {
    let payloadBits = 0;
    for (let index = 16; index < RESULT_SIZE; index += 4) payloadBits |= bytes.readInt32LE(offset + index);
    results.push({
      status: getStatusName(bytes.readUInt8(offset)),
      state: getSeatStateName(bytes.readUInt8(offset + 1)),
      quantity: bytes.readUInt16LE(offset + 2),
      seat: bytes.readUInt32LE(offset + 4),
      sequence: bytes.readUInt32LE(offset + 8),
      expiresAt: bytes.readUInt32LE(offset + 12),
      payload: payloadBits === 0 ? ZERO_PAYLOAD : bytes.toString('hex', offset + 16, offset + RESULT_SIZE),
    });
  }
  return results;
}
