import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it, type TestContext } from 'node:test';
import { HttpClient } from '../src/index.js';

/** Returns a client whose node answers each request with statusCode and lines. */
async function startClient(context: TestContext, statusCode: number, lines: object[]): Promise<HttpClient> {
  const server = createServer((_, response) => {
    response.writeHead(statusCode).end(lines.map((line) => `${JSON.stringify(line)}\n`).join(''));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close());
  const client = await HttpClient.create({ addresses: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => client.close());
  return client;
}

it('reports a snapshot that a limit has interrupted', async (context) => {
  const client = await startClient(context, 200, [{ operation: 'snapshot' }, { error: 'limit_exceeded' }]);
  const batches = client.subscribe({ from: 'snapshot' });
  await batches.next();
  await assert.rejects(batches.next(), { code: 'snapshot_interrupted' });
});

it('distinguishes a scope from a role', async (context) => {
  const scoped = await startClient(context, 403, [{ error: 'forbidden', out_of_scope: true }]);
  await assert.rejects(scoped.getLayout(1), { code: 'forbidden' });
  const denied = await startClient(context, 403, [{ error: 'forbidden' }]);
  await assert.rejects(denied.getLayout(1), { code: 'access_denied' });
});
