import assert from 'node:assert/strict';
import dns from 'node:dns';
import { once } from 'node:events';
import { createServer } from 'node:http';
import net, { type AddressInfo } from 'node:net';
import { it } from 'node:test';
import { Client, HttpClient, PacklogError } from '../src/index.js';
import { GatewayDirectory } from '../src/policy/directory.js';
import { assertFailure } from './support/helpers.js';

it('reports unreachable only after every address has failed', async (context) => {
  const addresses: string[] = [];
  const failedIndexes = new Set<number>();
  for (let index = 0; index < 16; index++) {
    const server = net.createServer((socket) => {
      failedIndexes.add(index);
      socket.destroy();
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    context.after(() => server.close());
    addresses.push(`127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  // There is no backoff, and each address is drawn 4 times in turn, so the first 32 failures cover at most 9.
  context.mock.method(Math, 'random', () => 0);
  let drawCount = 0;
  context.mock.method(GatewayDirectory.prototype, 'drawGateway', function (this: GatewayDirectory) {
    return this.entries[Math.floor(drawCount++ / 4)];
  });
  await assertFailure(Client.connect({ addresses }), PacklogError, 'unreachable');
  assert.equal(failedIndexes.size, addresses.length);
});

it('allows an HTTP connection 1 s for each address of a host', async (context) => {
  const server = createServer((_request, response) => response.writeHead(400).end('{"error":"invalid_request"}'));
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close());
  const hosts = ['127.0.0.2', '127.0.0.1'].map((address) => ({ address, family: 4 }));
  context.mock.method(dns.promises, 'lookup', () => Promise.resolve(hosts));
  const connect = context.mock.method(net.Socket.prototype, 'connect');
  const client = await HttpClient.create({ addresses: [`gateway.test:${(server.address() as AddressInfo).port}`] });
  context.after(() => client.close());
  await assert.rejects(client.getSeatMap(1), { code: 'invalid_request' });
  // Loopback cannot delay a TCP handshake, so this checks the timeout that the socket has received.
  const [options] = connect.mock.calls.flatMap((call) => call.arguments as unknown[]).flat() as net.TcpNetConnectOpts[];
  assert.equal(options?.autoSelectFamilyAttemptTimeout, 1000);
});
