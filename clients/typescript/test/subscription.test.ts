import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it } from 'node:test';
import { HttpClient } from '../src/index.js';

it('fails a subscription whose node only waits for a replica', { timeout: 30_000 }, async (context) => {
  const server = createServer((_, response) => {
    response.write('{"progress":true,"waiting":true}\n');
    setTimeout(() => response.end('{"error":"unavailable","message":"no replica serves the change feed"}\n'), 100);
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  const client = await HttpClient.create({ addresses: [`127.0.0.1:${String(port)}`], requestTimeoutMs: 500 });
  context.after(() => {
    client.close();
    server.close();
  });
  await assert.rejects(client.subscribe({ signal: context.signal }).next(), { message: /no replica serves/ });
});

it('resumes a subscription after a limit, and names the expected cluster', { timeout: 30_000 }, async (context) => {
  const clusterIds: unknown[] = [];
  const server = createServer((request, response) => {
    if (request.url === '/v1/gateways') {
      response.writeHead(404).end('{"error":"unknown_path"}');
    } else if (clusterIds.push(request.headers['packlog-cluster']) === 1) {
      response.writeHead(429).end('{"error":"limit_exceeded","message":"max-streams"}');
    } else {
      response.end('{"progress":true,"end":true,"next_offset":"a-1-0"}\n');
    }
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  const clusterId = 'c1'.repeat(16);
  const client = await HttpClient.create({ addresses: [`127.0.0.1:${String(port)}`], clusterId });
  context.after(() => {
    client.close();
    server.close();
  });
  assert.deepEqual((await client.subscribe({}).next()).value, { changes: [], nextOffset: 'a-1-0' });
  assert.deepEqual(clusterIds, [clusterId, clusterId]);
});
