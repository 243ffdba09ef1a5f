import assert from 'node:assert/strict';
import { after, before, describe, it } from 'node:test';
import { type Change, Client, createId, getSeatState, HttpClient } from '../src/index.js';
import { Cluster } from './support/cluster.js';

async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected: T[] = [];
  for await (const item of items) collected.push(item);
  return collected;
}

describe('HttpClient', { timeout: 120_000 }, () => {
  let cluster: Cluster;
  let client: Client;
  let reader: HttpClient;

  const createShow = async (show: number) => {
    await client.applyEvent({ operation: 'create_show', show });
    await client.applyEvent({ operation: 'create_section', show, section: 0, value: 50_000 });
    await client.applyEvent({ operation: 'set_section_label', show, section: 0, label: 'Stalls' });
  };
  const holdSeat = (show: number, seat: number, customerId = createId()) =>
    client.hold({ show, section: 0, seat, quantity: 1, reservationId: createId(), customerId });

  before(async () => {
    cluster = await Cluster.start(true);
    client = await Client.connect({
      ...cluster.getClientConfig(),
      addresses: [cluster.getAddress('replica', 0)],
      disableStandby: true,
    });
    reader = await HttpClient.create(cluster.getHttpConfig());
  });

  after(async () => {
    reader.close();
    await client.close();
    await cluster.stop();
  });

  it('imports a manifest, and says whether a failed import has changed the show', async () => {
    const manifest = 'section,row,first_seat,last_seat\nStalls,A,1,6\n';
    assert.equal((await reader.importManifest(9, manifest, { dry_run: true })).report, undefined);
    await assert.rejects(reader.importManifest(9, `${manifest}Stalls,A,6,6\n`), {
      name: 'NotAppliedError',
      code: 'invalid_request',
    });
    assert.equal((await reader.importManifest(9, manifest)).report?.created_seat_count, 6);
    await holdSeat(9, 0);
    await assert.rejects(reader.importManifest(9, 'section,row,seat,blocked\nStalls,A,1,yes\n'), {
      name: 'OutcomeUnknownError',
      message: /"taken_blocked_seat_count":1/,
    });
  });

  it('refreshes a seat map without modifying the earlier one', async () => {
    await createShow(1);
    const first = await reader.getSeatMap(1);
    await holdSeat(1, 49_999);
    let latest = first;
    while (latest.sections[0]?.held !== 1) latest = await reader.refreshSeatMap(latest);
    const getStates = (seat: number) =>
      [...first.sections, ...latest.sections].map((section) => getSeatState(section, seat));
    assert.deepEqual([49_998, 49_999, 50_000].flatMap(getStates), ['free', 'free', 'free', 'held', 'none', 'none']);
    assert.deepEqual((await reader.getLayout(1)).sections[0]?.blocks, [{ seat_index: 0, seat_count: 50_000 }]);
    assert.equal((await reader.getShowAvailability(1)).sections[0]?.held, latest.sections[0].held);
    await assert.rejects(reader.getSeatMap(99), { status: 'show_not_found' });
    await assert.rejects(reader.getSeatMap(-1), { code: 'invalid_request' });
  });

  it('lists reservations over several pages', async () => {
    await createShow(2);
    const customerId = createId();
    await Promise.all(
      Array.from({ length: 2500 }, (_, seat) => holdSeat(2, seat, seat === 7 ? customerId : createId())),
    );
    const listed = await collectItems(reader.listReservations(2));
    assert.equal(new Set(listed.map((reservation) => reservation.reservation_id)).size, 2500);
    const owned = await collectItems(reader.listTickets(customerId));
    assert.deepEqual(
      owned.flatMap(({ tickets }) => tickets.map((ticket) => [ticket.section, ticket.seat_index])),
      [['Stalls', 7]],
    );
  });

  it('reads a snapshot, and refuses another history and a sales credential', async () => {
    await createShow(3);
    await holdSeat(3, 5);
    const batches = await collectItems(reader.subscribe({ from: 'snapshot', show: 3, labels: true, follow: false }));
    const seats = batches.flatMap(({ changes }) => changes).filter(({ state }) => state !== undefined);
    assert.deepEqual(
      seats.map((change) => [change.section, change.seat_index]),
      [['Stalls', 5]],
    );
    assert.notEqual(batches.at(-1)?.nextOffset, undefined);
    await assert.rejects(collectItems(reader.subscribe({ from: '00000000-1-0' })), { code: 'offset_not_retained' });
    const seller = await HttpClient.create(cluster.getHttpConfig('sales'));
    await assert.rejects(collectItems(seller.subscribe()), { code: 'access_denied' });
    seller.close();
  });

  it('delivers the credential, the operation ID and the class of a change', async () => {
    await createShow(12);
    const seat = { show: 12, section: 0, seat: 0, quantity: 1 };
    const [reservationId, operationId] = [createId(), createId()];
    await client.applyEvent({ operation: 'set_seat_class', ...seat, priceLevel: 'A' });
    await client.hold({ ...seat, reservationId, customerId: createId() });
    await client.applyEvent({ operation: 'confirm', ...seat, reservationId, operationId });
    const batches = await collectItems(reader.subscribe({ show: 12, follow: false }));
    const change = batches.flatMap(({ changes }) => changes).at(-1);
    assert.deepEqual(
      [change?.state, change?.credential, change?.operation_id, change?.price_level, change?.allocation],
      ['sold', 'admin', operationId, 'A', 'public'],
    );
  });

  it('subscribes without a gap or a duplicate while each gateway dies', async () => {
    await createShow(4);
    const changes: Change[] = [];
    let heldCount = 0;
    for await (const batch of reader.subscribe({ from: 'latest', show: 4 })) {
      changes.push(...batch.changes.filter(({ state }) => state !== undefined));
      if (changes.length >= 30) break;
      if (changes.length < heldCount) continue;
      if (heldCount === 10 || heldCount === 20) {
        await cluster.signalNode('gateway', heldCount / 10 - 1, 'SIGKILL');
        cluster.startNode('gateway', heldCount / 10 - 1);
      }
      await holdSeat(4, heldCount++);
    }
    assert.deepEqual(
      changes.map((change) => change.seat_index),
      [...Array(30).keys()],
    );
  });
});
