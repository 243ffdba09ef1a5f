import assert from 'node:assert/strict';
import { it } from 'node:test';
import { parseAddress } from '../src/config.js';
import { GatewayDirectory } from '../src/directory.js';
import { HedgingPolicy } from '../src/hedging.js';

const LATE_REQUEST = {
  roundTrip: 1,
  recentLatency: 3,
  requestAge: 50,
  inFlightCount: 1,
  isReturn: false,
  isRoutine: false,
};

it('moves a late request only to a gateway that is clearly faster', () => {
  const decisions = [{ recentLatency: 45 }, { roundTrip: 40 }, { requestAge: 5 }, {}].map((change) => {
    const policy = new HedgingPolicy();
    policy.recordLatency(0, 3);
    return policy.decideMove({ ...LATE_REQUEST, ...change });
  });
  assert.deepEqual(decisions, [false, false, false, true]);
});

it('pings after the second late reply, and moves without a pending request', () => {
  const policy = new HedgingPolicy();
  assert.deepEqual(
    [3, 3, 12, 12].map((latency, index) => policy.recordLatency(200 * index, latency)),
    [false, false, false, true],
  );
  assert.equal(policy.decideMove({ ...LATE_REQUEST, requestAge: 0, inFlightCount: 0 }), true);
});

it('copies fewer than 5% of the requests', () => {
  const policy = new HedgingPolicy();
  let copyCount = 0;
  for (let index = 0; index < 2000; index++) {
    policy.recordLatency(index, 3);
    if (policy.decideMove(LATE_REQUEST)) copyCount++;
  }
  assert.ok(copyCount > 40 && copyCount < 100, `2000 requests have ${copyCount} copies`);
});

it('learns only from a list with the dialed address, and reconnects only where a welcome came from', () => {
  const configured = parseAddress('a:1');
  const directory = new GatewayDirectory([configured]);
  assert.deepEqual(directory.learnGateways(['b:1', 'c:1'], configured), []);
  const [learned] = directory.learnGateways(['a:1', 'b:1'], configured);
  assert.equal(learned?.text, 'b:1');
  assert.deepEqual(directory.listReachable(), [configured]);
  directory.recordWelcome(learned);
  assert.deepEqual(directory.listReachable(), [configured, learned]);
  directory.learnGateways(['a:1'], configured);
  assert.deepEqual(directory.listAll(), [configured]);
});
