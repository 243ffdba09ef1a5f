import assert from 'node:assert/strict';
import { getEventListeners, once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it } from 'node:test';
import { HttpClient } from '../src/index.js';

/** Counts the listeners of signal, and the entries of the sets in which Node keeps the signals derived from it. */
function countReferences(signal: AbortSignal): number {
  const sets = Reflect.ownKeys(signal)
    .filter((key) => /depend/i.test(String(key)))
    .map((key) => Reflect.get(signal, key) as Set<unknown> | undefined);
  return sets.reduce((count, set) => count + (set?.size ?? 0), getEventListeners(signal, 'abort').length);
}

it('leaves no reference in the signal of a finished HTTP call', async (context) => {
  const server = createServer((_, response) => response.end('{"sections":[],"progress":true,"end":true}\n'));
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const reader = await HttpClient.create({ addresses: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => {
    reader.close();
    server.close();
  });
  const controller = new AbortController();
  const { signal } = controller;
  await reader.getLayout(1, { signal });
  await reader.importManifest(1, 'section,capacity\nLawn,1\n', {}, { signal });
  for await (const batch of reader.subscribe({ follow: false, signal })) assert.deepEqual(batch.changes, []);
  assert.equal(countReferences(signal), 0);

  server.removeAllListeners('request').on('request', () => controller.abort());
  await assert.rejects(reader.getLayout(1, { signal }), { code: 'aborted' });
  await assert.rejects(reader.importManifest(1, '', {}, { signal }), { code: 'aborted' });
});
