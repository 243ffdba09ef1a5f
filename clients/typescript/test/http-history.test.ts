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
  for (history of [FIRST, undefined, FORK]) {
    checksRequests = history !== undefined;
    await reader.getLayout(1);
  }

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
  history = `${'d'.repeat(32)}-dddddddd-0`;
  await reader.getLayout(1);
  await setImmediate();
  assert.deepEqual(changes, ['ab', 'bc', 'cd']);
});
