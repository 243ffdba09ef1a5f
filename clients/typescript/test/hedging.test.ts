import assert from 'node:assert/strict';
import { it } from 'node:test';
import type { ConnectionPolicy } from '../src/policy/failover.js';
import { Hedging } from '../src/policy/hedging.js';
import { Jitter } from '../src/policy/timing.js';

function getDeadlineAfterProbes(probeCount: number): number {
  const policy = {
    jitter: new Jitter(() => 0),
    active: { silenceTime: 0, getPingDeadline: () => 1 },
    owner: { isWaiting: true },
  };
  const hedging = new Hedging(policy as unknown as ConnectionPolicy);
  for (let count = 0; count < probeCount; count++) hedging.sendProbe(0, {});
  return hedging.getDeadline();
}

it('postpones no probe for earlier ones that had no token', () => {
  assert.equal(getDeadlineAfterProbes(100), getDeadlineAfterProbes(8));
});
