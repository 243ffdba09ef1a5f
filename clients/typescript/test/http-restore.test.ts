import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer, type RequestListener } from 'node:http';
import type { AddressInfo } from 'node:net';
import { describe, it, type TestContext } from 'node:test';
import { HttpClient } from '../src/index.js';

const ORIGINAL = { id: 'c1'.repeat(16), history: `${'a'.repeat(32)}-aaaaaaaa-0` };
const RESTORED = { id: 'c2'.repeat(16), history: `${'c'.repeat(32)}-cccccccc-0` };

async function startServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener);
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close().closeAllConnections());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Returns a client that has learned nine gateways, and whose configured one has been restored since. */
async function startClient(context: TestContext, hasOriginalGateway: boolean) {
  const gateways: { address: string }[] = [];
  let configuredCluster = ORIGINAL;
  const createListener =
    (getCluster: () => typeof ORIGINAL): RequestListener =>
    (request, response) => {
      const { id, history } = getCluster();
      if ((request.headers['packlog-cluster'] ?? id) !== id) {
        response.writeHead(421, id === RESTORED.id ? { 'Packlog-Successor': `${id} ${history}` } : {});
        response.end('{"error":"wrong_cluster"}');
        return;
      }
      response.writeHead(200, { 'Packlog-Cluster': id, 'Packlog-History': history, 'Packlog-Gateways': 'digest' });
      response.end(
        `${JSON.stringify({ own_address: request.headers.host, gateways, id, next_offset: id, end: true })}\n`,
      );
    };
  if (hasOriginalGateway)
    gateways.push({
      address: await startServer(
        context,
        createListener(() => ORIGINAL),
      ),
    });
  while (gateways.length < 9) gateways.push({ address: await startServer(context, () => undefined) });
  const addresses = [
    await startServer(
      context,
      createListener(() => configuredCluster),
    ),
  ];
  const client = await HttpClient.create({ addresses, disableDiscovery: false, onHistoryChange: () => undefined });
  context.after(() => client.close());
  await client.getLayout(1);
  configuredCluster = RESTORED;
  return client;
}

describe('an HttpClient beside silent gateways', { concurrency: true }, () => {
  for (const [name, expected] of [
    ['follows a restore', RESTORED],
    ['stays with a gateway of its cluster', ORIGINAL],
  ] as const) {
    it(`${name} in one call`, async (context) => {
      const client = await startClient(context, expected === ORIGINAL);
      assert.equal(((await client.getLayout(1)) as unknown as { id: string }).id, expected.id);
    });

    it(`${name} in a subscription`, async (context) => {
      const client = await startClient(context, expected === ORIGINAL);
      assert.deepEqual((await client.subscribe({}).next()).value, { changes: [], nextOffset: expected.id });
    });
  }
});
