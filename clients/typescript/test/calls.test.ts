import assert from 'node:assert/strict';
import { describe, it, type TestContext } from 'node:test';
import { OPERATION_CODES, STATUS_CODES } from '../src/codes.js';
import { encodeEvents } from '../src/events.js';
import { Client, createId, type Event, Operations, type Result } from '../src/index.js';
import { isUrgent } from '../src/overload.js';
import { MockGateways } from './support/mock-gateway.js';

type Status = keyof typeof STATUS_CODES;

const order = { reservationId: createId(), customerId: createId() };

/** Accepts every event, and keeps its encoding. */
class EventRecorder extends Operations {
  readonly requests: Buffer[] = [];

  submit(events: readonly Event[]): Promise<Result[]> {
    this.requests.push(encodeEvents(events));
    const result = {
      status: 'ok',
      state: 'held',
      seat: 0,
      sequence: 0,
      expiresAt: 0,
      payload: '0'.repeat(32),
    } as const;
    // The quantity 1 would make each section a pool.
    const getQuantity = ({ operation }: Event) => (operation === 'lookup_availability' ? 0 : 1);
    return Promise.resolve(events.map((event) => ({ ...result, quantity: getQuantity(event) })));
  }
}

/** Returns an object that has the fields as getters of its prototype, like an instance of a class. */
function convertToGetters<Fields extends object>(fields: Fields): Fields {
  const getters = Object.entries(fields).map(
    ([name, value]: [string, unknown]) => [name, { get: () => value }] as const,
  );
  return Object.create(Object.defineProperties({}, Object.fromEntries(getters))) as Fields;
}

async function startClient(context: TestContext) {
  const gateways = await MockGateways.start(context);
  const connecting = Client.connect({ addresses: gateways.addresses.slice(0, 1) });
  const connection = await gateways.acceptConnection();
  await connection.acceptHello();
  const client = await connecting;
  context.after(() => client.close(0));
  return { connection, client };
}

describe('the arguments of a call', () => {
  const fields = {
    ...order,
    operation: 'refund',
    show: 3,
    section: 2,
    sections: [2, 1],
    seat: 5,
    quantity: 1,
    timeoutSeconds: 9,
    operationId: createId(),
    targetReservationId: createId(),
  } as const;

  for (const name of [
    'hold',
    'holdBestAvailable',
    'holdBestAvailableInSections',
    'confirm',
    'release',
    'extend',
    'refund',
    'transfer',
    'confirmReservation',
    'releaseReservation',
    'extendReservation',
    'refundReservation',
    'transferReservation',
    'applyAll',
  ] as const) {
    const call = (operations: Operations, values: typeof fields) =>
      name === 'applyAll' ? operations.applyChain([values, values]) : operations[name](values);

    it(`may be getters in ${name}`, async () => {
      const [expected, actual] = [new EventRecorder(), new EventRecorder()];
      assert.deepEqual(await call(actual, convertToGetters(fields)), await call(expected, fields));
      assert.deepEqual(actual.requests, expected.requests);
    });

    it(`may be reused while ${name} is pending`, async () => {
      const reused = { ...fields };
      const result = call(new EventRecorder(), reused);
      Object.assign(reused, { show: 4, section: 7, reservationId: createId() });
      assert.deepEqual(await result, await call(new EventRecorder(), fields));
    });
  }
});

describe('a call of several requests', () => {
  const search = { ...order, show: 1, sections: [0, 1], quantity: 2 };
  const cases: Record<string, { priceLevels?: string[]; requests: [Event['operation'], ...Status[]][] }> = {
    'checks price levels': {
      priceLevels: ['0', '1'],
      requests: [['lookup_availability'], ['lookup_price_level'], ['hold_best_available'], ['confirm_reservation']],
    },
    'exceeds the work budget': {
      requests: [
        ['lookup_availability'],
        ['hold_best_available', 'sold_out', 'work_limit_exceeded'],
        ['hold_best_available'],
        ['confirm_reservation'],
      ],
    },
    'fails in its first request': {
      priceLevels: ['0', '1'],
      requests: [['lookup_availability', 'section_not_found'], ['confirm_reservation']],
    },
    'fails in the lookup of price levels': {
      priceLevels: ['0', '1'],
      requests: [['lookup_availability'], ['lookup_price_level', 'show_not_found'], ['confirm_reservation']],
    },
  };
  for (const [name, { requests, ...selection }] of Object.entries(cases)) {
    it(`is not overtaken if it ${name}`, async (context) => {
      const { connection, client } = await startClient(context);
      const calls = Promise.allSettled([
        client.holdBestAvailableInSections({ ...search, ...selection }),
        client.confirmReservation(order),
      ]);
      for (const [operation, ...statuses] of requests) {
        const request = await connection.readFrame('request');
        assert.equal(request[24], OPERATION_CODES[operation]);
        connection.socket.write(
          connection.createReply(request, 'applied', undefined, (result, index) => {
            result[0] = STATUS_CODES[statuses[index] ?? 'ok'];
            result.write(String(index), 16);
          }),
        );
      }
      assert.equal((await calls)[1].status, 'fulfilled');
    });
  }
});

describe('concurrent searches', () => {
  const search = { ...order, show: 1, sections: [0, 1], quantity: 2 };

  /** Starts three searches, and completes the first one. */
  async function startSearches(context: TestContext, capacity: number) {
    const { connection, client } = await startClient(context);
    const outcomes = Promise.allSettled([0, 1, 2].map(() => client.holdBestAvailableInSections(search)));
    const lookups = await connection.readFrame('request');
    connection.socket.write(
      connection.createReply(lookups, 'applied', undefined, (result) => result.writeUInt32LE(capacity, 4)),
    );
    connection.sendReply(await connection.readFrame('request'));
    return { connection, client, outcomes };
  }

  it('are pipelined once their sections are known to be small', async (context) => {
    const { connection, client, outcomes } = await startSearches(context, 1000);
    const second = await connection.readFrame('request');
    assert.equal(second[24], OPERATION_CODES.hold_best_available);
    connection.sendReply(await connection.readFrame('request'));

    // The sections have grown. A continuation would follow the third search, so the second one fails.
    connection.socket.write(
      connection.createReply(second, 'applied', undefined, (result, index) => {
        result[0] = index === 0 ? STATUS_CODES.sold_out : STATUS_CODES.work_limit_exceeded;
      }),
    );
    assert.deepEqual(
      (await outcomes).map(({ status }) => status),
      ['fulfilled', 'rejected', 'fulfilled'],
    );
    void client.holdBestAvailableInSections(search).catch(() => undefined);
    assert.equal((await connection.readFrame('request'))[24], OPERATION_CODES.lookup_availability);
  });

  it('wait for each other if one request may not cover their sections', async (context) => {
    const { connection } = await startSearches(context, 1_000_000);
    assert.equal((await connection.readFrame('request'))[24], OPERATION_CODES.lookup_availability);
  });
});

it('delivers a reply that arrived while the event loop was blocked beyond the timeout', async (context) => {
  const { connection, client } = await startClient(context);
  const results = client.submit([{ operation: 'lookup_show', show: 1 }], { timeoutMs: 1000 });
  const request = await connection.readFrame('request');
  setImmediate(() => {
    connection.sendReply(request);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1010);
  });
  assert.equal((await results)[0]?.status, 'ok');
});

it('gives priority to the confirm and the extend of a whole reservation', () => {
  for (const operation of ['confirm_reservation', 'extend_reservation'] as const) {
    assert.ok(isUrgent(encodeEvents([{ operation, ...order }])), operation);
  }
});
