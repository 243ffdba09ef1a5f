import assert from 'node:assert/strict';
import { it } from 'node:test';
import { GatewayDirectory } from '../src/policy/directory.js';
import { Jitter } from '../src/policy/timing.js';
import { parseGateway } from './support/helpers.js';

it('learns only from a list with the dialed address, and drops a gateway that the list omits', () => {
  const directory = new GatewayDirectory(['a:1'], true, new Jitter(() => 0));
  const [configured] = directory.entries;
  assert.ok(configured);
  const learnAddresses = (...addresses: string[]) => {
    directory.learnGateways(addresses.map(parseGateway), configured);
    return directory.entries.filter(({ isCurrent }) => isCurrent).map(({ address }) => address);
  };
  assert.deepEqual(learnAddresses('b:1', 'c:1'), ['a:1']);
  assert.deepEqual(learnAddresses('a:1', 'b:1'), ['a:1', 'b:1']);
  assert.deepEqual(learnAddresses('a:1'), ['a:1']);
});

it('learns from a list without its sender, unless a proxy is in between', () => {
  for (const [sender, expected] of [
    ['a:1', ['a:1', 'b:1']],
    ['internal:1', ['a:1']],
  ] as const) {
    const directory = new GatewayDirectory(['a:1'], true, new Jitter(() => 0));
    const [configured] = directory.entries;
    assert.ok(configured);
    directory.learnGateways([parseGateway('b:1')], configured, parseGateway(sender));
    assert.deepEqual(
      directory.entries.map(({ address }) => address),
      expected,
    );
  }
});
