import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import type { Gateway } from '../../src/frames.js';
import type { ErrorCode, PacklogError } from '../../src/index.js';

/** The directory of package.json. This file runs from build/test/support. */
export const PACKAGE_DIRECTORY = fileURLToPath(new URL('../../../', import.meta.url));
/** The root of the repository. */
export const REPOSITORY_DIRECTORY = fileURLToPath(new URL('../../../../../', import.meta.url));

const WAIT_TIMEOUT_MS = 60_000;

/** Runs a program, and fails unless its exit code is 0. */
export const runProgram = promisify(execFile);

/** Polls condition until it is true. */
export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `timeout after ${WAIT_TIMEOUT_MS} ms while waiting until ${description}`);
    await sleep(5);
  }
}

/** Asserts that promise fails with exactly errorClass and code. */
export async function assertFailure(
  promise: Promise<unknown>,
  errorClass: typeof PacklogError,
  code: ErrorCode,
  message = /./,
): Promise<void> {
  await assert.rejects(promise, errorClass);
  await assert.rejects(promise, { name: errorClass.name, code, message });
}

/** Returns a seeded xorshift generator of integers from 0 to limit - 1. */
export function createRandom(seed: number): (limit: number) => number {
  let state = Math.imul(seed, 0x9e3779b1) | 1;
  return (limit) => {
    state ^= state << 13;
    state ^= state >>> 17;
    state ^= state << 5;
    return (state >>> 0) % limit;
  };
}

/** Parses address/zone, as the vectors name a gateway. */
export function parseGateway(text: string): Gateway {
  const [address = '', zone = ''] = text.split('/');
  return { address, zone };
}
