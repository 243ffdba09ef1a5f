import assert from 'node:assert/strict';
import { X509Certificate } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { rootCertificates } from 'node:tls';
import { after, before, describe, it, type TestContext } from 'node:test';
import {
  Client,
  type ClientConfig,
  createId,
  type Credential,
  type Event,
  EVENT_FLAGS,
  NotAppliedError,
  PacklogError,
  RejectionError,
} from '../src/index.js';
import { Cluster } from './support/cluster.js';
import { assertFailure, waitUntil } from './support/helpers.js';

const CALLER_COUNT = 100;
const REQUESTS_PER_PHASE = 1000;

async function connectClient(context: TestContext, config: ClientConfig): Promise<Client> {
  const client = await Client.connect(config);
  context.after(() => client.close());
  return client;
}

function createOrder() {
  return { reservationId: createId(), customerId: createId() };
}

/**
 * Holds and releases pool tickets from many callers while the faults run, one after another. A second execution
 * of a hold would be repeated and one of a release would be rejected, so every status must be ok.
 */
async function runWithFaults(client: Client, show: number, faults: (() => Promise<unknown>)[]): Promise<void> {
  const pool = { show, section: 0 };
  await client.applyChain([
    { operation: 'create_show', show },
    { operation: 'create_pool', ...pool, value: 2 ** 24 },
  ]);
  const executionOrder: number[] = [];
  let submittedCount = 0;
  let completedCount = 0;
  let heldCount = 0;
  let isRunning = true;
  const applyEvent = async (event: Event): Promise<void> => {
    const index = submittedCount++;
    const result = await client.applyEvent(event);
    assert.equal(result.status, 'ok');
    executionOrder[index] = result.sequence;
    completedCount++;
  };
  const runCaller = async (): Promise<void> => {
    while (isRunning) {
      const tickets = { ...pool, ...createOrder(), seat: 0 };
      await applyEvent({ operation: 'hold', ...tickets, quantity: 2 });
      await applyEvent({ operation: 'release', ...tickets, quantity: 1 });
      heldCount++;
    }
  };
  const waitForProgress = async (): Promise<void> => {
    const expectedCount = completedCount + REQUESTS_PER_PHASE;
    await waitUntil(`${expectedCount} requests are complete`, () => !isRunning || completedCount >= expectedCount);
  };
  const injectFaults = async (): Promise<void> => {
    for (const injectFault of faults) {
      await waitForProgress();
      await injectFault();
    }
    await waitForProgress();
  };
  const tasks = [injectFaults(), ...Array.from({ length: CALLER_COUNT }, runCaller)];
  await Promise.allSettled(tasks.map((task) => task.finally(() => (isRunning = false))));
  await Promise.all(tasks);
  assert.ok(
    executionOrder.every((sequence, index) => sequence > (executionOrder[index - 1] ?? -1)),
    'requests are reordered',
  );
  assert.equal((await client.getAvailability(pool)).held, heldCount);
}

for (const usesTls of [false, true]) {
  describe(usesTls ? 'a cluster with TLS' : 'a cluster without TLS', () => {
    let cluster: Cluster;
    before(async () => (cluster = await Cluster.start(usesTls)));
    after(() => cluster.stop());

    it('holds the best seats of a whole show', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const show = 913;
      await client.applyEvent({ operation: 'create_show', show });
      for (const [section, priceLevel] of ['Gold', 'Priv\u00e9', 'Silver', 'Gold'].entries()) {
        await client.applyChain([
          { operation: 'create_section', show, section, value: 2 },
          { operation: 'set_seat_class', show, section, seat: 0, quantity: 2, priceLevel },
        ]);
      }
      await client.setSectionRanking({ show, section: 3, rank: 1, group: 'upper' });
      assert.deepEqual(await client.getSectionRanking({ show, section: 3 }), { rank: 1, group: 'upper' });
      const createSearch = () => ({ show, quantity: 2, ...createOrder() });
      await assert.rejects(
        client.holdInShow({ ...createSearch(), priceLevels: ['Gold', 'Silvr'] }),
        new RejectionError('hold_in_show', 'class_not_found', 0),
      );
      const list = { ...createSearch(), sections: [1, 2], priceLevels: ['Silver'] };
      const groupedList = { ...list, sectionGroup: 'upper' };
      await assert.rejects(client.holdInShow(list), /not applied: sections is/);
      await assert.rejects(client.holdBestAvailable({ ...list, section: 3 }), /not applied: priceLevels is/);
      await assert.rejects(client.holdBestAvailableInSections(groupedList), /not applied: sectionGroup is/);
      const search = { ...createSearch(), priceLevels: ['Silver', 'Prive\u0301', 'Priv\u00e9'] };
      const held = await client.holdInShow(search);
      assert.deepEqual(await client.holdInShow(search), { ...held, section: 1, status: 'repeated' });
      assert.equal((await client.confirm(held)).state, 'sold');
      assert.equal((await client.holdInShow({ ...createSearch(), sectionRange: [1, 2] })).section, 2);
      assert.equal((await client.holdInShow({ ...createSearch(), priceLevels: ['Gold'] })).section, 3);
      await assert.rejects(
        client.holdInShow({ ...createSearch(), sectionGroup: 'upper' }),
        new RejectionError('hold_in_show', 'temporarily_held', 0),
      );
    });

    it('runs a seated sale', async (context) => {
      const admin = await connectClient(context, cluster.getClientConfig());
      const client = await connectClient(context, cluster.getClientConfig('sales'));
      const section = { show: 1, section: 3 };
      await admin.applyChain([
        { operation: 'create_show', show: 1, value: 200, timeoutSeconds: 3600 },
        { operation: 'create_section', ...section, value: 300 },
        { operation: 'set_section_label', ...section, label: 'Galería'.padEnd(47, 'x') },
        { operation: 'set_seat_label', ...section, seat: 10, label: 'B\x1f7' },
        { operation: 'block', ...section, seat: 13, quantity: 1 },
      ]);
      assert.equal(await client.resolveSection(1, 'Galería'.padEnd(47, 'x')), 3);
      const seat = await client.resolveSeat(section, 'B', '7');
      const order = createOrder();
      const userData = Uint8Array.from({ length: 32 }, (_, index) => index + 1);
      const hold = { ...section, seat, quantity: 3, ...order, timeoutSeconds: 60, userData };
      const held = await client.hold(hold);
      assert.deepEqual([held.status, held.state, held.seat], ['ok', 'held', 10]);
      assert.deepEqual(await admin.hold(hold), { ...held, status: 'repeated' });
      assert.deepEqual(await client.getSeat(held), {
        ...section,
        seat,
        state: 'held',
        expiresAt: held.expiresAt,
        ...order,
        userData,
      });
      await assert.rejects(client.hold({ ...hold, ...createOrder() }), new RejectionError('hold', 'seat_held', 0));
      assert.ok((await client.extend({ ...held, timeoutSeconds: 600 })).expiresAt > held.expiresAt);
      const sold = await client.confirm({ ...held, quantity: 2 });
      assert.deepEqual(await client.scanSeats({ ...section, seat: 9, quantity: 5 }), [
        'free',
        'sold',
        'sold',
        'held',
        'blocked',
      ]);
      assert.deepEqual(await client.getAvailability(section), {
        isPool: false,
        capacity: 300,
        free: 296,
        held: 1,
        sold: 2,
        blocked: 1,
      });
      assert.equal((await client.release({ ...held, seat: 12, quantity: 1 })).state, 'free');
      const moved = await client.transfer({
        ...sold,
        quantity: 1,
        targetReservationId: createId(),
        customerId: createId(),
      });
      const refund = { ...moved, operationId: createId() };
      assert.equal((await client.refund(refund)).state, 'free');
      await assert.rejects(client.refund(refund), { status: 'already_applied' });
      const redelivery = { ...refund, operation: 'refund' } as const;
      assert.equal((await client.applyEvent(redelivery)).status, 'already_applied');
      assert.equal((await client.applyChain([redelivery]))[0]?.status, 'already_applied');
      /* eslint-disable @typescript-eslint/no-deprecated -- A caller of these methods relies on the error. */
      await assert.rejects(client.apply(redelivery), { status: 'already_applied' });
      await assert.rejects(client.applyAll([redelivery]), { status: 'already_applied' });
      /* eslint-enable @typescript-eslint/no-deprecated */
      assert.deepEqual(await client.getReservation(order.reservationId), [
        { ...section, seat: 11, state: 'sold', expiresAt: 0 },
      ]);
      await assert.rejects(client.getReservation(createId()), { status: 'reservation_not_found' });

      const group = { ...section, ...createOrder(), quantity: 50 };
      assert.equal((await client.holdBestAvailable(group)).seat, 14);
      assert.equal((await client.holdBestAvailable({ ...group, orderLine: 1 })).seat, 64);
      await admin.applyEvent({ operation: 'create_section', show: 1, section: 2, value: 1 });
      const search = { show: 1, sections: [2, 3], ...createOrder(), quantity: 2 };
      const mistyped = client.holdBestAvailableInSections({ ...search, sections: [9, 3] });
      await assert.rejects(mistyped, { status: 'section_not_found' });
      const found = await client.holdBestAvailableInSections(search);
      assert.deepEqual([found.section, found.status], [3, 'ok']);
      assert.deepEqual(await client.holdBestAvailableInSections(search), { ...found, status: 'repeated' });
      await client.release(found);
      await assert.rejects(client.holdBestAvailableInSections(search), { status: 'reservation_ended' });
      const foundAgain = await client.holdBestAvailableInSections({ ...search, attempt: 1 });
      await assert.rejects(client.release(foundAgain), { status: 'operation_id_required' });
      await client.applyEvent({ ...foundAgain, operation: 'release', operationId: createId() });
      for (const attempt of [2, 3]) {
        await client.holdBestAvailableInSections({ ...search, attempt });
        await client.releaseReservation({ reservationId: search.reservationId, releaseAttempt: attempt });
      }
      const firstOrder = { reservationId: search.reservationId, attempt: 4 };
      const secondOrder = { ...firstOrder, attempt: 5 };
      await client.holdBestAvailableInSections({ ...search, ...firstOrder });
      await client.releaseReservation(firstOrder);
      await client.holdBestAvailableInSections({ ...search, ...secondOrder });
      await assert.rejects(client.releaseReservation(secondOrder), { status: 'operation_id_required' });
      await client.releaseReservation({ ...secondOrder, releaseAttempt: 1 });
      assert.match(search.reservationId, /^[0-9a-f]{12}7[0-9a-f]{3}[89ab][0-9a-f]{15}$/);
      assert.ok(Math.abs(Date.now() - parseInt(search.reservationId.slice(0, 12), 16)) < 600_000);
      await assert.rejects(client.holdBestAvailableInSections({ ...search, sections: [9] }), RejectionError);
      const seats = (await client.getReservation(group.reservationId)).map((ticket) => ticket.seat);
      assert.deepEqual(
        seats,
        Array.from({ length: 100 }, (_, index) => 14 + index),
      );

      const chain = [0, 11].map((index): Event => ({
        operation: 'hold',
        ...section,
        seat: index,
        quantity: 1,
        ...createOrder(),
      }));
      await assert.rejects(client.applyChain(chain), { status: 'seat_sold', eventIndex: 1 });
      assert.deepEqual(
        (await client.submit(chain)).map((result) => result.status),
        ['ok', 'seat_sold'],
      );
      await admin.setSaleState(1, 'closed');
      assert.deepEqual(await client.getShow(1), {
        saleState: 'closed',
        customerLimit: 200,
        holdLimitSeconds: 3600,
        sectionCount: 2,
        sectionIdLimit: 4,
        incarnation: 0,
      });
    });

    it('deletes a show, and names a full table', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const section = { show: 77, section: 0 };
      const creations = Array.from({ length: 63 }, (_, index) => ({
        operation: 'create_section' as const,
        show: 77,
        section: index,
        value: 1 << 20,
      }));
      await client.applyEvent({ operation: 'create_show', show: 77 });
      await assert.rejects(client.applyChain(creations), { status: 'state_full', fullTable: 'seats' });
      await client.applyEvent({ operation: 'create_section', ...section, value: 10 });
      await client.hold({ ...section, seat: 0, quantity: 1, ...createOrder() });
      await assert.rejects(client.deleteShow({ show: 77, force: true }), { status: 'sale_not_closed' });
      await client.setSaleState(77, 'closed');
      const listed = [];
      for await (const { show, saleState } of client.listShows(77)) if (show === 77) listed.push(saleState);
      for await (const sectionId of client.listSections(77)) listed.push(sectionId);
      assert.deepEqual(listed, ['closed', section.section]);
      await assert.rejects(client.deleteShow({ show: 77 }), { status: 'show_in_use' });
      await client.deleteShow({ show: 77, force: true });
      await assert.rejects(client.getShow(77), { status: 'show_not_found' });
      await assert.rejects(client.applyEvent({ operation: 'create_show', show: 77 }), { status: 'show_deleted' });
    });

    it('runs a presale by price level', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const show = 40;
      const seats = { show, section: 1, seat: 0, quantity: 10 };
      await client.applyChain([
        { operation: 'create_show', show },
        { operation: 'create_section', show, section: 0, value: 10 },
        { operation: 'create_section', show, section: 1, value: 10 },
        { operation: 'set_seat_class', ...seats, allocation: 'presale', priceLevel: 'Silver' },
        { operation: 'set_seat_class', ...seats, quantity: 2, priceLevel: 'Gold', accessible: true },
      ]);
      const selection = { sections: [0, 1], allocation: 'presale', priceLevels: ['Gold', 'Silver'] };
      const search = { show, ...selection, ...createOrder(), quantity: 2 };
      await assert.rejects(client.holdBestAvailableInSections(search), { status: 'sale_paused' });
      await client.setAllocationState(show, 'presale', 'open');
      await assert.rejects(client.holdBestAvailableInSections({ ...search, priceLevels: ['Silver', 'gold'] }), {
        status: 'class_not_found',
        message: /"gold"/,
      });
      const excludingSeats = { ...seats, allocation: 'presale', accessible: false };
      const refusal = { name: 'NotAppliedError', message: /accessible is false/ };
      await assert.rejects(client.hold({ ...excludingSeats, ...createOrder() }), refusal);
      await assert.rejects(client.getAvailability(excludingSeats), refusal);
      const held = await client.holdBestAvailableInSections(search);
      assert.deepEqual([held.section, held.seat], [1, 2]);
      assert.deepEqual(await client.holdBestAvailableInSections(search), { ...held, status: 'repeated' });
      await assert.rejects(client.hold({ ...seats, quantity: 1, ...createOrder() }), { status: 'class_mismatch' });
      assert.equal((await client.getAvailability({ ...seats, allocation: 'presale', priceLevel: 'Silver' })).free, 6);
      const classes = await client.getSeatClasses(seats);
      assert.deepEqual(classes[1], { allocation: 'presale', priceLevel: 'Gold', accessible: true });
      assert.deepEqual(classes[9], { allocation: 'presale', priceLevel: 'Silver', accessible: false });
    });

    it('changes a whole reservation, and refunds its cancelled show', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const order = createOrder();
      for (const show of [41, 42, 43]) {
        await client.applyChain([
          { operation: 'create_show', show },
          { operation: 'create_pool', show, section: 0, value: 10 },
          { operation: 'hold', show, section: 0, seat: 0, quantity: 2, ...order },
        ]);
      }
      assert.equal((await client.releaseReservation({ ...order, show: 43 })).quantity, 2);
      assert.equal((await client.extendReservation({ ...order, timeoutSeconds: 3600 })).quantity, 4);
      assert.deepEqual(await client.confirmReservation(order), {
        status: 'ok',
        state: 'sold',
        quantity: 4,
        expiresAt: 0,
      });
      await client.setSaleState(42, 'cancelled');
      await assert.rejects(client.hold({ show: 42, section: 0, seat: 2, quantity: 1, ...order }), {
        status: 'show_cancelled',
      });
      assert.equal((await client.refundReservation({ ...order, show: 42 })).quantity, 2);
      assert.deepEqual(
        (await client.getReservation(order.reservationId)).map(({ show }) => show),
        [41, 41],
      );
      const { reservationId: targetReservationId, customerId } = createOrder();
      const transfer = { reservationId: order.reservationId, targetReservationId, customerId };
      assert.equal((await client.transferReservation(transfer)).quantity, 2);
      await assert.rejects(client.transferReservation(transfer), { status: 'operation_id_required' });
      assert.equal((await client.getReservation(targetReservationId)).length, 2);
    });

    it('restricts an event on a whole reservation to the show that it names', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const order = createOrder();
      for (const show of [44, 45]) {
        await client.applyChain([
          { operation: 'create_show', show },
          { operation: 'create_pool', show, section: 0, value: 10 },
          { operation: 'hold', show, section: 0, seat: 0, quantity: 1, ...order },
        ]);
      }
      await client.confirmReservation(order);
      await client.applyChain([{ operation: 'refund_reservation', show: 45, ...order }]);
      assert.deepEqual(
        (await client.getReservation(order.reservationId)).map(({ show }) => show),
        [44],
      );
    });

    it('requires a customer ID, and sells nothing for a voided payment', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const pool = { show: 70, section: 0 };
      await client.applyChain([
        { operation: 'create_show', show: pool.show, value: 4 },
        { operation: 'create_pool', ...pool, value: 10 },
      ]);
      const tickets = { ...pool, seat: 0, quantity: 2, reservationId: createId() };
      assert.equal((await client.getSaleSettings(pool.show)).requiresCustomerId, true);
      await assert.rejects(client.applyEvent({ operation: 'hold', ...tickets }), {
        name: 'RejectionError',
        status: 'customer_id_required',
      });
      const flags = EVENT_FLAGS.allowAnonymous;
      await client.applyEvent({ operation: 'set_customer_limit', flags, show: pool.show, value: 4 });

      const voided = { ...tickets, paymentId: createId() };
      await client.voidPayment(voided);
      await client.applyEvent({ operation: 'hold', ...tickets });
      await assert.rejects(client.confirmPayment(voided), { name: 'RejectionError', status: 'reservation_ended' });
      const captured = { ...tickets, paymentId: createId() };
      await client.confirmPayment(captured);
      await assert.rejects(client.voidPayment(captured), { name: 'RejectionError', status: 'operation_id_conflict' });
    });

    it('rejects a search that lists a pool', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const show = 61;
      await client.applyChain([
        { operation: 'create_show', show },
        { operation: 'create_pool', show, section: 0, value: 10 },
        { operation: 'create_section', show, section: 1, value: 10 },
      ]);
      const search = client.holdBestAvailableInSections({ show, sections: [0, 1], ...createOrder(), quantity: 2 });
      await assert.rejects(search, { status: 'wrong_section_kind' });
      assert.equal((await client.getAvailability({ show, section: 1 })).held, 0);
    });

    it('numbers the tickets of a pool within each reservation', async (context) => {
      const client = await connectClient(context, cluster.getClientConfig());
      const pool = { show: 2, section: 0 };
      await client.applyChain([
        { operation: 'create_show', show: 2 },
        { operation: 'create_pool', ...pool, value: 10 },
      ]);
      const sold = await client.confirm(await client.hold({ ...pool, seat: 0, quantity: 4, ...createOrder() }));
      const moved = await client.transfer({
        ...sold,
        seat: 2,
        quantity: 2,
        targetReservationId: createId(),
        customerId: createId(),
      });
      assert.equal(moved.seat, 2);
      await client.refund(moved);
      assert.deepEqual(await client.getAvailability(pool), {
        isPool: true,
        capacity: 10,
        free: 8,
        held: 0,
        sold: 2,
        blocked: 0,
      });
    });

    it('refuses another cluster', async () => {
      await assertFailure(
        Client.connect({ ...cluster.getClientConfig(), clusterId: createId() }),
        PacklogError,
        'incompatible',
        /wrong_cluster/,
      );
    });

    if (usesTls) {
      it('keeps the reservations of sales channels apart', async (context) => {
        const admin = await connectClient(context, cluster.getClientConfig());
        await admin.applyChain([
          { operation: 'create_show', show: 46 },
          { operation: 'create_section', show: 46, section: 0, value: 10 },
        ]);
        await cluster.runCommand('credentials', 'add', 'agency', '--channel', '3', '--reservations', 'any');
        const connectAgency = () => connectClient(context, cluster.getClientConfig('agency'));
        await waitUntil('a gateway accepts the new credential', () => connectAgency().then(Boolean, () => false));
        await cluster.waitUntilHealthy();
        const agency = await connectAgency();
        const other = await connectClient(context, cluster.getClientConfig('sales'));
        const order = createOrder();
        await agency.hold({ show: 46, section: 0, seat: 0, quantity: 2, ...order });
        await assert.rejects(other.confirmReservation(order), { status: 'channel_mismatch' });
        assert.equal((await agency.confirmReservation(order)).quantity, 2);
        await assert.rejects(other.refundReservation(order), { status: 'channel_mismatch' });
        await assert.rejects(other.getReservation(order.reservationId), { status: 'channel_mismatch' });
        assert.equal((await admin.refundReservation(order)).quantity, 2);
      });

      it('enforces the credential, its role and the authority', async (context) => {
        const { addresses, credentialFile = '' } = cluster.getClientConfig('sales');
        const credential = JSON.parse(await readFile(credentialFile, 'utf8')) as Credential;
        const client = await connectClient(context, { addresses, credential });
        await assert.rejects(client.setSaleState(1, 'open'), { status: 'permission_denied' });
        await assertFailure(Client.connect(cluster.getClientConfig('consumer')), PacklogError, 'access_denied');
        await assertFailure(
          Client.connect({ addresses, credential: { ...credential, token: 'unknown' } }),
          PacklogError,
          'access_denied',
        );
        const authority = rootCertificates[0] ?? '';
        await assertFailure(
          Client.connect({ addresses, credential: { ...credential, authority } }),
          PacklogError,
          'unreachable',
          /certificate/,
        );
        const revoked_certificates = await Promise.all(
          [0, 1].map(async (index) => {
            const path = join(cluster.directory, `packlog-data/credentials/gateway-${index}.pem`);
            return new X509Certificate(await readFile(path)).serialNumber.toLowerCase();
          }),
        );
        await assertFailure(
          Client.connect({ addresses, credential: { ...credential, revoked_certificates } }),
          PacklogError,
          'unreachable',
          /the certificate of gateway-\d is revoked/,
        );
        const connectWithRanges = async (offsetMs: number) => {
          const revoked_ranges = await Promise.all(
            ['gateway-0', 'gateway-1'].map(async (name) => {
              const content = await readFile(join(cluster.directory, `packlog-data/credentials/${name}.pem`));
              const end = new Date(Date.parse(new X509Certificate(content).validFrom) + offsetMs);
              return `${name} before ${end.toISOString()}`;
            }),
          );
          return Client.connect({ addresses, credential: { ...credential, revoked_ranges } });
        };
        await assertFailure(connectWithRanges(1000), PacklogError, 'unreachable', /gateway-\d is revoked/);
        await (await connectWithRanges(0)).close();
        await assertFailure(Client.connect({ addresses }), PacklogError, 'unreachable', /credentialFile/);
        await cluster.runCommand('credentials', 'revoke', 'sales');
        await waitUntil('the revocation takes effect', () =>
          client.getShow(1).then(
            () => false,
            (error: unknown) => !(error instanceof RejectionError),
          ),
        );
        await assertFailure(client.getShow(1), NotAppliedError, 'access_denied');
      });
    }

    it('applies each request once and in order through a primary kill', async (context) => {
      const primary = await cluster.waitUntilHealthy();
      const client = await connectClient(context, cluster.getClientConfig());
      await runWithFaults(client, 3, [() => cluster.signalNode('replica', primary, 'SIGKILL')]);
      cluster.startNode('replica', primary);
    });

    it('leaves its only configured gateway when that pauses, and returns when the other does', async (context) => {
      await cluster.waitUntilHealthy();
      const addresses = [cluster.getAddress('gateway', 0)];
      const client = await connectClient(context, { ...cluster.getClientConfig(), addresses });
      const faults = [0, 1].flatMap((index) => [
        () => cluster.signalNode('gateway', index, 'SIGSTOP'),
        () => cluster.signalNode('gateway', index, 'SIGCONT'),
      ]);
      await runWithFaults(client, 17, faults);
    });

    // The client starts at a random gateway, so each test interrupts both in turn.
    for (const [show, signal] of [
      [4, 'SIGKILL'],
      [5, 'SIGTERM'],
      [6, 'SIGSTOP'],
    ] as const) {
      it(`applies each request once and in order through ${signal} of its gateway`, async (context) => {
        await cluster.waitUntilHealthy();
        const client = await connectClient(context, cluster.getClientConfig());
        const faults = [0, 1].flatMap((index) => [
          () => cluster.signalNode('gateway', index, signal),
          async () => {
            if (signal === 'SIGSTOP') await cluster.signalNode('gateway', index, 'SIGCONT');
            else cluster.startNode('gateway', index);
            await cluster.waitUntilHealthy();
          },
        ]);
        await runWithFaults(client, show, faults);
      });
    }
  });
}

describe('a cluster with a minimal reply cache and a short session timeout', () => {
  let cluster: Cluster;
  before(
    async () =>
      (cluster = await Cluster.start(false, ['limits.reply_cache_bytes=1024', 'limits.session_idle_timeout=3s'])),
  );
  after(() => cluster.stop());

  it('completes pipelined requests through busy replies', async (context) => {
    await runWithFaults(await connectClient(context, cluster.getClientConfig()), 1, []);
  });

  it('replaces a session that expired while its gateway was down', async (context) => {
    const observer = await connectClient(context, { addresses: [cluster.getAddress('gateway', 1)] });
    const client = await connectClient(context, {
      addresses: [cluster.getAddress('gateway', 0)],
      disableDiscovery: true,
    });
    const pool = { show: 2, section: 0 };
    await client.applyChain([
      { operation: 'create_show', show: 2 },
      { operation: 'create_pool', ...pool, value: 1 },
    ]);
    // The hold's expiry shows that the logged time has passed the session timeout.
    await client.hold({ ...pool, seat: 0, quantity: 1, ...createOrder(), timeoutSeconds: 5 });
    await cluster.signalNode('gateway', 0, 'SIGKILL');
    await waitUntil('the hold expires', async () => (await observer.getAvailability(pool)).free === 1);
    const check = assertFailure(client.getShow(2), NotAppliedError, 'session_expired');
    cluster.startNode('gateway', 0);
    await check;
    assert.equal((await client.getShow(2)).saleState, 'open');
  });
});
