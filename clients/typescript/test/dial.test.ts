import assert from 'node:assert/strict';
import dns from 'node:dns';
import net from 'node:net';
import { it } from 'node:test';
import { Client } from '../src/index.js';
import { MockGateways } from './support/mock-gateway.js';

it('keeps the attempt at a distant address while the next address fails', async (context) => {
  const gateways = await MockGateways.start(context);
  const hosts = ['127.0.0.1', '127.0.0.2'].map((address) => ({ address, family: 4 }));
  context.mock.method(dns.promises, 'lookup', () => Promise.resolve(hosts));
  // The first socket connects only after a second one has failed.
  const connect = Reflect.get(net.Socket.prototype, 'connect') as (...parameters: unknown[]) => net.Socket;
  let resumeFirst: (() => void) | undefined;
  context.mock.method(net.Socket.prototype, 'connect', function (this: net.Socket, ...parameters: unknown[]) {
    if (resumeFirst !== undefined) return connect.apply(this.once('error', resumeFirst), parameters);
    resumeFirst = () => connect.apply(this, parameters);
    return this;
  });
  const connecting = Client.connect({
    addresses: gateways.addresses.slice(0, 1).map((address) => address.replace('127.0.0.1', 'gateway.test')),
  });
  await (await gateways.acceptConnection()).acceptHello();
  const client = await connecting;
  context.after(() => client.close(0));
  assert.equal(client.getStatistics().dialCount, 1);
});
