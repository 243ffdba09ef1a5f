import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer, type Server } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { parseAddress } from '../src/address.js';
import { HttpDirectory } from '../src/http-directory.js';
import { type ClientConfig, HttpClient } from '../src/index.js';
import { expectFailure } from './support/known-bug.js';

function getAddress(server: Server): string {
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Returns a client that knows only the first of two gateways. Their list is at first that one alone. */
async function startClient(context: TestContext, config: Partial<ClientConfig> = {}, ownAddress?: string) {
  const state = { listed: '', sentList: '', refusal: '', hasConnectionLimit: false };
  const startServer = async () => {
    let streamCount = 0;
    const server = createServer((request, response) => {
      response.setHeader('Packlog-Gateways', state.listed);
      if (state.refusal !== '') {
        response.statusCode = { unauthenticated: 401, too_large: 413 }[state.refusal] ?? 400;
        response.end(JSON.stringify({ error: state.refusal, outcome: 'not_applied' }));
      } else if (state.hasConnectionLimit && streamCount > 0) {
        response.writeHead(429).end('{"error":"limit_exceeded"}');
      } else if (request.url === '/v1/gateways') {
        state.sentList = state.listed;
        const gateways = [{ address: state.listed }];
        response.end(JSON.stringify({ own_address: ownAddress ?? request.headers.host, gateways }));
      } else if (request.url === '/v1/shows/404/layout') {
        response.writeHead(404).end('{"error":"show_not_found","outcome":"not_applied"}');
      } else if (!request.url?.startsWith('/v1/changes')) {
        response.end('{"sections":[]}');
      } else if (server === second) {
        response.end('{"progress":true,"end":true}\n');
      } else {
        let op = 0;
        streamCount++;
        response.on('close', () => streamCount--);
        const sendProgress = () =>
          response.write(`${JSON.stringify({ next_offset: `a-${++op}-0`, gateways: state.listed })}\n`);
        const timer = setInterval(sendProgress, 50);
        response.on('close', () => clearInterval(timer));
      }
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    context.after(() => server.close());
    return server;
  };
  const first: Server = await startServer();
  const second: Server = await startServer();
  state.listed = getAddress(first);
  const client = await HttpClient.create({ addresses: [state.listed], ...config });
  context.after(() => client.close());
  const stopFirst = () => first.close().closeAllConnections();
  return { client, state, successor: getAddress(second), stopFirst, first, second };
}

it('learns a changed list of gateways during HTTP calls', async (context) => {
  const { client, state, successor, stopFirst } = await startClient(context);
  await client.getLayout(1);
  state.listed = successor;
  for (let count = 0; state.sentList !== successor; count++) {
    assert.ok(count < 300, 'the client has not read the changed list');
    await sleep(50);
    await client.getLayout(1);
  }
  stopFirst();
  await client.getLayout(1);
});

it('learns the gateways from a rejected read', async (context) => {
  const { client, state, successor, stopFirst } = await startClient(context);
  state.listed = successor;
  await assert.rejects(client.getLayout(404));
  stopFirst();
  await client.getLayout(1);
});

it('learns a changed list of gateways during a subscription', async (context) => {
  const { client, state, successor, stopFirst } = await startClient(context);
  let count = 0;
  for await (const batch of client.subscribe({})) {
    assert.ok(++count < 300, `the client has not read the changed list at ${String(batch.nextOffset)}`);
    state.listed = successor;
    if (state.sentList === successor) stopFirst();
  }
});

it('learns no HTTP gateways behind a proxy or with disableDiscovery', async (context) => {
  for (const [config, ownAddress] of [[{ disableDiscovery: true }], [{}, '127.0.0.1:1']] as const) {
    const { client, state, successor, stopFirst } = await startClient(context, config, ownAddress);
    state.listed = successor;
    await client.getLayout(1);
    stopFirst();
    await assert.rejects(client.getLayout(1), { code: 'unreachable' });
  }
});

it('reports the refusals of the configured gateway while a learned one is stopped', async (context) => {
  const { client, state, successor, second } = await startClient(context);
  state.listed = successor;
  await client.getLayout(1);
  second.close();
  state.refusal = 'invalid_request';
  for (let count = 0; count < 2; count++) {
    await assert.rejects(client.importManifest(1, 'section\n'), { code: 'invalid_request' });
  }
  state.refusal = 'too_large';
  for (let count = 0; count < 2; count++) {
    await assert.rejects(client.importManifest(1, 'section\n'), { name: 'NotAppliedError' });
  }
  state.refusal = 'unauthenticated';
  await assert.rejects(client.getLayout(1), { code: 'access_denied' });
});

it('keeps one connection during a subscription', async (context) => {
  const { client, state, first } = await startClient(context);
  const countConnections = promisify(first.getConnections.bind(first));
  let count = 0;
  for await (const batch of client.subscribe({})) {
    if (state.sentList !== '' && (await countConnections()) === 1) break;
    assert.ok(++count < 60, `the client has a second connection at ${String(batch.nextOffset)}`);
  }
});

it('learns the gateways before a stream takes the only permitted connection', async (context) => {
  const { client, state, successor, stopFirst } = await startClient(context);
  Object.assign(state, { listed: successor, hasConnectionLimit: true });
  for await (const batch of client.subscribe({})) {
    assert.equal(state.sentList, successor, `the client has no list at ${String(batch.nextOffset)}`);
    stopFirst();
  }
});

it('known bug: a subscription with one permitted connection misses a changed list', async (context) => {
  const { client, state, successor } = await startClient(context);
  state.hasConnectionLimit = true;
  let count = 0;
  for await (const batch of client.subscribe({})) {
    state.listed = successor;
    if (batch.nextOffset === undefined || ++count === 100) break; // 100 lines take 5 s, and a read is due every 2 s.
  }
  expectFailure(() => assert.equal(state.sentList, successor));
});

it('repeats a configured address among the learned ones', async () => {
  const source = parseAddress('a:1');
  const directory = new HttpDirectory([source, parseAddress('b:1')]);
  const gateways = ['c', 'a', 'd', 'e', 'f', 'g'].map((host) => ({ address: `${host}:1` }));
  await directory.refreshList(source, 'digest', () => Promise.resolve({ own_address: source.text, gateways }));
  assert.equal(directory.addresses.map(({ host }) => host).join(''), 'abcdaefbg');
});

it('known bug: an idle HttpClient misses the replacement of all gateways', async (context) => {
  const { client, state, successor, stopFirst } = await startClient(context);
  await client.getLayout(1);
  state.listed = successor;
  await sleep(12_000); // An idle Python or Java client learns the list within 10 s.
  stopFirst();
  const [result] = await Promise.allSettled([client.getLayout(1)]);
  expectFailure(() => assert.equal(result.status, 'fulfilled'));
});
