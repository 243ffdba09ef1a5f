import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { HttpClient } from '../src/index.js';

const FIRST = `${'a'.repeat(32)}-aaaaaaaa-0`;
const FORK = `${'b'.repeat(32)}-aaaaaaaa-7`;
const RESTORED = `${'c'.repeat(32)}-cccccccc-0`;

it('follows forks and restores over HTTP, and never returns to a replaced history', async (context) => {
  let history: string | undefined = FIRST;
  let checksRequests = true;
  const server = createServer((request, response) => {
    const expected = request.headers['packlog-history']?.slice(0, 32);
    const isServed =
      !checksRequests ||
      expected === undefined ||
      expected === history?.slice(0, 32) ||
      (history === FORK && expected === FIRST.slice(0, 32));
    response.writeHead(isServed ? 200 : 421, history === undefined ? {} : { 'Packlog-History': history });
    response.end(isServed ? '{"sections":[],"progress":true,"end":true}\n' : '{"error":"wrong_history"}');
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const changes: string[] = [];
  const reader = await HttpClient.create({
    addresses: [`127.0.0.1:${(server.address() as AddressInfo).port}`],
    onHistoryChange: (previousId, currentId) => changes.push(previousId.charAt(0) + currentId.charAt(0)),
  });
  context.after(() => {
    reader.close();
    server.close();
  });
  for (history of [FIRST, FORK]) await reader.getLayout(1);

  history = FIRST;
  await assert.rejects(reader.getLayout(1), { name: 'NotAppliedError', message: /serves history a/ });
  await assert.rejects(reader.importManifest(1, ''), { name: 'NotAppliedError' });
  checksRequests = false;
  for (history of [FIRST, undefined]) {
    await assert.rejects(reader.getLayout(1), { name: 'NotAppliedError' });
    await assert.rejects(reader.importManifest(1, ''), { name: 'OutcomeUnknownError' });
  }

  checksRequests = true;
  history = RESTORED;
  for await (const batch of reader.subscribe({ follow: false })) assert.deepEqual(batch.changes, []);
  history = FIRST;
  await assert.rejects(reader.getLayout(1), { name: 'NotAppliedError' });
  for (history of [FORK, RESTORED]) await reader.getLayout(1); // That fork has not replaced the restored history.
  history = `${'d'.repeat(32)}-dddddddd-0`;
  await reader.getLayout(1);
  await setImmediate();
  assert.deepEqual(changes, ['ab', 'bc', 'cb', 'bc', 'cd']);
});

it('leaves a history after a refused import only if no node serves it', async (context) => {
  const nodes = [RESTORED, RESTORED, RESTORED].map((history) => ({ history }));
  let importedHistory = '';
  let lastIndex = 0;
  const addresses: string[] = [];
  for (const [index, node] of nodes.entries()) {
    const server = createServer((request, response) => {
      const isServed = node.history.startsWith(String(request.headers['packlog-history'] ?? ''));
      if (isServed && request.method === 'POST') importedHistory = node.history;
      lastIndex = index;
      response.writeHead(isServed ? 200 : 421, { 'Packlog-History': node.history }).end('{"sections":[]}');
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    context.after(() => server.close());
    addresses.push(`127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const importer = await HttpClient.create({ addresses, onHistoryChange: () => undefined });
  context.after(() => {
    importer.close();
  });
  await importer.getLayout(1);
  const lastServingIndex = (lastIndex + 2) % nodes.length;
  for (const expectedHistory of [RESTORED, FIRST]) {
    for (const [index, node] of nodes.entries()) node.history = index === lastServingIndex ? expectedHistory : FIRST;
    await assert.rejects(importer.importManifest(1, ''), { name: 'NotAppliedError' });
    await importer.importManifest(1, '');
    assert.equal(importedHistory, expectedHistory);
  }
});
