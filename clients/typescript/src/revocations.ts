import type { PeerCertificate } from 'node:tls';

import { createValueError } from './values.js';

const RANGE_SEPARATOR = ' before ';

function parseRange(text: string): { nodeName: string; endMs: number } {
  const [nodeName = '', end = ''] = text.split(RANGE_SEPARATOR);
  return { nodeName, endMs: Date.parse(end) };
}

function isSerialNumber(value: unknown): value is string {
  return typeof value === 'string' && /^[\da-f]+$/i.test(value);
}

function isRange(value: unknown): value is string {
  return typeof value === 'string' && !Number.isNaN(parseRange(value).endMs);
}

/** The node certificates that a credential revokes. */
export class Revocations {
  readonly #serialNumbers: ReadonlySet<bigint>;
  readonly #ranges: readonly ReturnType<typeof parseRange>[];

  constructor(credentialName: string, serialNumbers: unknown = [], ranges: unknown = []) {
    if (!Array.isArray(serialNumbers) || !serialNumbers.every(isSerialNumber)) {
      throw createValueError(`revoked_certificates of ${credentialName}`, serialNumbers, 'hexadecimal serial numbers');
    }
    if (!Array.isArray(ranges) || !ranges.every(isRange)) {
      throw createValueError(`revoked_ranges of ${credentialName}`, ranges, 'entries of the form NODE before TIME');
    }
    this.#serialNumbers = new Set(serialNumbers.map((serialNumber) => BigInt(`0x${serialNumber}`)));
    this.#ranges = ranges.map(parseRange);
  }

  isRevoked({ serialNumber, subject, valid_from }: PeerCertificate): boolean {
    return (
      this.#serialNumbers.has(BigInt(`0x${serialNumber}`)) ||
      this.#ranges.some(({ nodeName, endMs }) => nodeName === subject.CN && Date.parse(valid_from) < endMs)
    );
  }
}
