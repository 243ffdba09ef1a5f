import assert, { AssertionError } from 'node:assert/strict';

/**
 * Runs the assertion that an open bug breaks, and fails unless it throws an AssertionError. Run the setup before it,
 * so that a setup error is not taken for the bug.
 */
export function expectFailure(assertCorrectBehavior: () => void): void {
  assert.throws(
    assertCorrectBehavior,
    AssertionError,
    'the known bug no longer shows: assert the correct behavior, and remove it from the README',
  );
}
