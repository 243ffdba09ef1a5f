import assert from 'node:assert/strict';
import { it } from 'node:test';
import { expectFailure } from './support/known-bug.js';

it('accepts only a failed assertion as an expected failure', () => {
  expectFailure(() => assert.equal(1, 2));
  assert.throws(() => expectFailure(() => undefined), /no longer shows/);
  assert.throws(() => expectFailure(() => void JSON.parse('{')));
});
