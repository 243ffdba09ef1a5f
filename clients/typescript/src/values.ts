import { randomBytes } from 'node:crypto';
import { inspect } from 'node:util';
import type { Id } from './types.js';

/** The size of an ID in bytes. */
export const ID_SIZE = 16;
/** The longest delay that Node's timers support. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

const HEXADECIMAL_ID_PATTERN = /^[0-9a-f]{32}$/i;
const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

/**
 * Returns a UUIDv7 without hyphens: the current time and 74 random bits. Draw a reservation's ID shortly before its
 * first hold.
 */
export function createId(): Id {
  const bytes = randomBytes(ID_SIZE);
  bytes.writeUIntBE(Date.now(), 0, 6);
  bytes[6] = 0x70 | (bytes.readUInt8(6) & 0x0f);
  bytes[8] = 0x80 | (bytes.readUInt8(8) & 0x3f);
  return bytes.toString('hex');
}

/** Returns an error that names a parameter, its value and the expected values. */
export function createValueError(name: string, value: unknown, expected: string): RangeError {
  return new RangeError(`${name} is ${inspect(value, { maxStringLength: 80 })}; expected ${expected}`);
}

/** Returns the 32 hexadecimal digits of an ID, or throws. */
export function parseId(name: string, value: unknown): string {
  if (typeof value === 'string') {
    if (HEXADECIMAL_ID_PATTERN.test(value)) return value;
    if (UUID_PATTERN.test(value)) return value.replaceAll('-', '');
  }
  throw createValueError(name, value, '32 hexadecimal digits or a UUID');
}

/** Returns value if it is an integer from min to max, or throws. */
export function checkInteger(name: string, value: number, min: number, max: number): number {
  if (Number.isInteger(value) && value >= min && value <= max) return value;
  throw createValueError(name, value, `an integer from ${min} to ${max}`);
}
