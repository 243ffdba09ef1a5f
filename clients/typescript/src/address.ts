import { checkInteger, createValueError } from './values.js';

const ADDRESS_PATTERN = /^(?:\[([^\]]+)\]|([^\s:/]+)):(\d+)$/;

/** The client address of one gateway. */
export interface Address {
  text: string;
  host: string;
  port: number;
}

/** Parses host:port. */
export function parseAddress(text: string): Address {
  const match = ADDRESS_PATTERN.exec(text);
  const host = match?.[1] ?? match?.[2];
  if (host === undefined) throw createValueError('an address', text, 'host:port');
  return { text, host, port: checkInteger(`the port of ${text}`, Number(match?.[3]), 1, 0xffff) };
}
