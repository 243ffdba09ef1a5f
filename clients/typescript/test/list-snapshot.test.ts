import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it, type TestContext } from 'node:test';
import { HttpClient } from '../src/index.js';

/** Lists the reservation IDs of a node that answers each cursor with a status code and a body. */
async function listIds(context: TestContext, respond: (cursor: string) => [number, object]): Promise<string[]> {
  const server = createServer((request, response) => {
    const [statusCode, body] = respond(request.url?.split('cursor=')[1] ?? '');
    response.writeHead(statusCode).end(JSON.stringify(body));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const reader = await HttpClient.create({ addresses: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => {
    reader.close();
    server.close();
  });
  const ids = [];
  for await (const listed of reader.listReservations(1)) ids.push(listed.reservation_id);
  return ids;
}

function buildPage(id: string, nextCursor?: string): [number, object] {
  return [200, { reservations: [{ reservation_id: id, tickets: [] }], next_cursor: nextCursor }];
}

it('reads a list from one snapshot, and starts again after its loss', async (context) => {
  const listAfterLosses = (lossCount: number): Promise<string[]> => {
    let snapshotCount = 0;
    return listIds(context, (cursor) => {
      if (cursor === 'snapshot') return buildPage(`first of ${++snapshotCount}`, 'snapshot.A.1');
      if (cursor !== 'snapshot.A.1') return buildPage('ordinary');
      return snapshotCount > lossCount ? buildPage('last') : [410, { error: 'snapshot_interrupted' }];
    });
  };
  assert.deepEqual(await listAfterLosses(2), ['first of 3', 'last']);
  await assert.rejects(listAfterLosses(3), { code: 'snapshot_interrupted' });
});
