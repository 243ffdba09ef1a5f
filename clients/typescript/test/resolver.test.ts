import assert from 'node:assert/strict';
import dns, { type LookupAddress } from 'node:dns';
import { it, type TestContext } from 'node:test';
import { Client, PacklogError } from '../src/index.js';
import { assertFailure, waitUntil } from './support/helpers.js';
import { MockGateways } from './support/mock-gateway.js';

/** The first address has no listener. */
const ADDRESSES: LookupAddress[] = [
  { address: '127.0.0.2', family: 4 },
  { address: '127.0.0.1', family: 4 },
];

/** Replaces DNS. Each lookup waits until the test calls its element of the result. */
function mockLookups(context: TestContext): ((addresses: LookupAddress[]) => void)[] {
  const lookups: ((addresses: LookupAddress[]) => void)[] = [];
  context.mock.method(dns.promises, 'lookup', () => new Promise((resolve) => lookups.push(resolve)));
  return lookups;
}

it('connects after a lookup of 5 s, to the second address, and reconnects without DNS', async (context) => {
  let now = 0;
  context.mock.method(performance, 'now', () => now);
  context.mock.timers.enable({ apis: ['setInterval'] });
  const lookups = mockLookups(context);
  const gateways = await MockGateways.start(context);
  const addresses = gateways.addresses.slice(0, 1).map((address) => address.replace('127.0.0.1', 'gateway.test'));
  const connecting = Client.connect({ addresses });
  await waitUntil('the lookup starts', () => lookups.length === 1);
  now += 5000;
  context.mock.timers.tick(5000);
  lookups[0]?.(ADDRESSES);
  const connection = await gateways.acceptConnection();
  await connection.acceptHello();
  const client = await connecting;
  context.after(() => client.close(0));

  connection.socket.destroy();
  await (await gateways.acceptConnection()).acceptHello();
  assert.equal(lookups.length, 2);
});

it('names DNS in a timeout and in a failure', async (context) => {
  const config = { addresses: ['gateway.test:7401'] };
  mockLookups(context);
  await assertFailure(Client.connect(config, { timeoutMs: 20 }), PacklogError, 'timeout', /DNS .* gateway\.test/);
  context.mock.method(dns.promises, 'lookup', () => Promise.reject(new Error('getaddrinfo EAI_AGAIN')));
  await assertFailure(Client.connect(config), PacklogError, 'unreachable', /DNS: getaddrinfo EAI_AGAIN/);
});
