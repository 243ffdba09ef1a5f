import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it } from 'node:test';
import { HttpClient } from '../src/index.js';

it('repeats a list after a transfer between two pages', async (context) => {
  let version = 1;
  let lastVersion = 3;
  const server = createServer((request, response) => {
    const isFirst = request.url?.endsWith('cursor=') === true;
    if (!isFirst) version = Math.min(version + 1, lastVersion);
    const fields = isFirst ? { version, next_cursor: '1' } : { transfer_version: version };
    response.end(JSON.stringify({ reservations: [{ reservation_id: String(version), tickets: [] }], ...fields }));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const reader = await HttpClient.create({ addresses: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => {
    reader.close();
    server.close();
  });
  const ids = [];
  for await (const listed of reader.listReservations(1)) ids.push(listed.reservation_id);
  assert.deepEqual(ids, ['3', '3']);

  lastVersion = Infinity;
  await assert.rejects(reader.listReservations(1).next(), { code: 'snapshot_interrupted' });
});
