import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it } from 'node:test';
import { HttpClient } from '../src/index.js';

it('repeats a read on a new connection after an outage', { timeout: 30_000 }, async (context) => {
  const ports: unknown[] = [];
  const server = createServer((request, response) => {
    const isFirst = ports.push(request.socket.remotePort) === 1;
    response.writeHead(isFirst ? 503 : 200).end(isFirst ? '{"error":"unavailable"}' : '{"sections":[]}');
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  const client = await HttpClient.create({ addresses: [`127.0.0.1:${String(port)}`] });
  context.after(() => {
    client.close();
    server.close();
  });
  await client.getSeatMap(1);
  assert.equal(new Set(ports).size, 2);
});
