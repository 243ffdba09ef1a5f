import assert from 'node:assert/strict';
import { getEventListeners } from 'node:events';
import { describe, it, type TestContext } from 'node:test';
import { ERROR_CODES } from '../src/codes.js';
import { createFrame, encodeClose, FRAME_TYPES, PRIORITIES } from '../src/frames.js';
import {
  Client,
  type ClientConfig,
  createId,
  type Event,
  type HoldArguments,
  NotAppliedError,
  OutcomeUnknownError,
  PacklogError,
} from '../src/index.js';
import { assertFailure, waitUntil } from './support/helpers.js';
import { type MockConnection, MockGateways } from './support/mock-gateway.js';

const EVENTS: Event[] = [{ operation: 'lookup_show', show: 1 }];

async function startClient(context: TestContext, config: Partial<ClientConfig> = {}, keepAliveIntervalMs = 0) {
  const gateways = await MockGateways.start(context);
  const connecting = Client.connect({ addresses: gateways.addresses, ...config });
  const connection = await gateways.acceptConnection();
  const hello = await connection.acceptHello(7n, keepAliveIntervalMs);
  const client = await connecting;
  context.after(() => client.close(0));
  return { gateways, connection, hello, client };
}

describe('a client of scripted gateways', { concurrency: true }, () => {
  it('pipelines 64 requests, and sends the next when the lowest is answered', async (context) => {
    const { connection, client } = await startClient(context);
    const requests = Array.from({ length: 65 }, () => client.submit(EVENTS));
    const first = await connection.readRequest(1, 1);
    for (let sequence = 2; sequence <= 64; sequence++) connection.sendReply(await connection.readRequest(sequence, 1));
    await Promise.all(requests.slice(1, 64));
    connection.sendReply(first);
    connection.sendReply(await connection.readRequest(65, 65));
    await Promise.all(requests);
  });

  it('keeps connecting in the background after one gateway has refused it while the other is down', async (context) => {
    const gateways = await MockGateways.start(context);
    const client = await Client.create({ addresses: gateways.addresses });
    context.after(() => client.close(0));
    const request = client.submit(EVENTS);
    (await gateways.acceptConnection()).sendError(ERROR_CODES.unauthenticated);
    (await gateways.acceptConnection()).socket.resetAndDestroy();
    const answerRequest = async () => {
      const connection = await gateways.acceptConnection();
      await connection.acceptHello(7n);
      connection.sendReply(await connection.readRequest(1, 1));
    };
    await Promise.all([request, answerRequest()]);
  });

  const failures: Record<string, (connection: MockConnection) => void> = {
    'a disconnect': (connection) => connection.socket.resetAndDestroy(),
    'a transient error': (connection) => connection.sendError(ERROR_CODES.shutting_down),
    'a refusal by one gateway': (connection) => connection.sendError(ERROR_CODES.unauthenticated),
    'an invalid frame': (connection) => connection.socket.write('HTTP/1.1 400 Bad Request\r\n'),
    'an unexpected frame': (connection) => connection.socket.write(encodeClose()),
    silence: (connection) => (connection.outageMs = undefined),
    'a reported outage': (connection) => (connection.outageMs = 2000),
  };
  for (const [name, injectFailure] of Object.entries(failures)) {
    it(`resumes the session at the other gateway after ${name}`, async (context) => {
      const { gateways, connection, hello, client } = await startClient(context);
      const firstPort = connection.socket.localPort;
      const request = client.submit(EVENTS);
      const firstCopy = await connection.readRequest(1, 1);
      injectFailure(connection);
      const next = await gateways.acceptConnection();
      assert.notEqual(next.socket.localPort, firstPort);
      const resumption = await next.acceptHello();
      assert.equal(resumption.toString('hex', 16), `${'c1'.repeat(16)}0700000000000000${hello.toString('hex', 40)}`);
      const secondCopy = await next.readRequest(1, 1);
      assert.deepEqual(secondCopy.subarray(24), firstCopy.subarray(24));
      next.sendReply(secondCopy, 'duplicate');
      assert.equal((await request)[0]?.status, 'ok');
    });
  }

  it('leaves a silent gateway although each request times out before a ping is due', async (context) => {
    const { gateways, connection, client } = await startClient(context);
    connection.outageMs = undefined;
    const controller = new AbortController();
    const submitRequests = async () => {
      while (!controller.signal.aborted) await client.submit(EVENTS, { timeoutMs: 20 }).catch(() => undefined);
    };
    const submissions = submitRequests();
    const next = await gateways.acceptConnection().finally(() => controller.abort());
    await submissions;
    assert.notEqual(next.socket.localPort, connection.socket.localPort);
  });

  it('resends on the same connection when a live gateway does not reply', async (context) => {
    const { connection, client } = await startClient(context);
    const request = client.submit(EVENTS);
    await connection.readRequest(1, 1);
    connection.sendReply(await connection.readRequest(1, 1));
    await request;
  });

  it('resends one request at a time after busy', async (context) => {
    const { connection, client } = await startClient(context);
    const requests = [client.submit(EVENTS), client.submit(EVENTS)];
    connection.sendReply(await connection.readRequest(1, 1), 'busy');
    connection.sendReply(await connection.readRequest(2, 1), 'gap');
    connection.sendReply(await connection.readRequest(1, 1));
    connection.sendReply(await connection.readRequest(2, 2));
    await Promise.all(requests);
  });

  it('never delivers an invalid reply', async (context) => {
    const { connection, client } = await startClient(context);
    const defects: [RegExp, (request: Buffer) => Buffer][] = [
      [/wrong checksum/, (request) => connection.createReply(request, 'applied').fill(9, 30, 31)],
      [/2 results for 1 events/, (request) => connection.createReply(request, 'applied', 2)],
      [/status conflict/, (request) => connection.createReply(request, 'conflict')],
    ];
    for (const [index, [message, createReply]] of defects.entries()) {
      const request = client.submit(EVENTS);
      connection.socket.write(createReply(await connection.readRequest(index + 1, index + 1)));
      await assertFailure(request, OutcomeUnknownError, 'invalid_reply', message);
    }
  });

  it('distinguishes transmitted from queued requests at an abort', async (context) => {
    const { connection, client } = await startClient(context);
    const controller = new AbortController();
    const { signal } = controller;
    const checks = Array.from({ length: 70 }, (_, index) =>
      assertFailure(client.submit(EVENTS, { signal }), index < 64 ? OutcomeUnknownError : NotAppliedError, 'aborted'),
    );
    assert.equal(getEventListeners(signal, 'abort').length, 1);
    for (let sequence = 1; sequence <= 64; sequence++) await connection.readRequest(sequence, 1);
    controller.abort();
    await Promise.all(checks);
    assert.equal(getEventListeners(signal, 'abort').length, 0);
    await assertFailure(client.submit(EVENTS, { signal }), NotAppliedError, 'aborted');
    const request = client.submit(EVENTS);
    connection.sendReply(await connection.readRequest(65, 65));
    await request;
  });

  it('reports a timeout with its outcome', async (context) => {
    const { gateways, connection, client } = await startClient(context);
    const transmitted = assertFailure(client.submit(EVENTS, { timeoutMs: 1000 }), OutcomeUnknownError, 'timeout');
    await connection.readRequest(1, 1);
    connection.sendError(ERROR_CODES.unavailable);
    await gateways.acceptConnection();
    await assertFailure(
      client.submit(EVENTS, { timeoutMs: 1 }),
      NotAppliedError,
      'timeout',
      /last failure: .*unavailable/,
    );
    await transmitted;
  });

  it('opens a new session after an expiry, and resubmits nothing', async (context) => {
    const { gateways, connection, hello, client } = await startClient(context);
    const expired = client.submit(EVENTS);
    connection.sendReply(await connection.readRequest(1, 1), 'unknown_session');
    await assertFailure(expired, OutcomeUnknownError, 'session_expired');
    const request = client.submit([{ operation: 'lookup_show', show: 2 }]);
    const next = await gateways.acceptConnection();
    const registration = await next.acceptHello(8n);
    assert.equal(registration.readBigUInt64LE(32), 0n);
    assert.notDeepEqual(registration.subarray(40), hello.subarray(40));
    const frame = await next.readRequest(1, 1);
    assert.equal(frame.readUInt32LE(32), 2);
    next.sendReply(frame);
    await request;
  });

  it('ends its session at a fork, and does not return to the earlier history', async (context) => {
    const changes: string[][] = [];
    const onHistoryChange = (...ids: string[]) => changes.push(ids);
    const { gateways, connection, client } = await startClient(context, { onHistoryChange });
    connection.sendHistory(0);
    const pending = assertFailure(client.submit(EVENTS), OutcomeUnknownError, 'session_expired', /has replaced/);
    await connection.readRequest(1, 1);
    connection.sendError(ERROR_CODES.unavailable);
    const fork = await gateways.acceptConnection();
    await fork.readFrame('hello');
    fork.sendHistory(1);
    await pending;

    const request = client.submit(EVENTS);
    const earlier = await gateways.acceptConnection();
    await earlier.readFrame('hello');
    earlier.sendHistory(0);
    const next = await gateways.acceptConnection();
    assert.equal((await next.acceptHello(8n)).readBigUInt64LE(32), 0n);
    next.sendHistory(1);
    next.sendReply(await next.readRequest(1, 1));
    await request;
    assert.deepEqual(changes, [['a0'.repeat(16), 'a1'.repeat(16)]]);
    assert.equal(client.getStatistics().historyChangeCount, 1);
  });

  it('refreshes an idle session', async (context) => {
    const { connection } = await startClient(context, {}, 10);
    await waitUntil('two refresh pings arrive', () => connection.refreshCount >= 2);
  });

  it('completes pending requests before it deletes the session', async (context) => {
    const { connection, client } = await startClient(context);
    const request = client.submit(EVENTS);
    const closing = client.close(60_000);
    await assertFailure(client.submit(EVENTS), NotAppliedError, 'closed');
    connection.sendReply(await connection.readRequest(1, 1));
    connection.socket.end(await connection.readFrame('close'));
    await Promise.all([request, closing, client.close()]);
  });

  it('fails pending requests at the timeout of close', async (context) => {
    const { connection, client } = await startClient(context);
    const check = assertFailure(client.submit(EVENTS), OutcomeUnknownError, 'closed');
    await connection.readRequest(1, 1);
    await Promise.all([client.close(1), check]);
  });

  it('accepts a confirm beyond maxPendingCount', async (context) => {
    const { connection, client } = await startClient(context, { maxPendingCount: 1 });
    const confirm: Event = { operation: 'confirm', show: 1, section: 0, seat: 0, reservationId: createId() };
    const requests = [client.submit(EVENTS), client.submit([confirm])];
    await assertFailure(client.submit([confirm]), NotAppliedError, 'queue_full');
    connection.sendReply(await connection.readRequest(1, 1));
    connection.sendReply(await connection.readRequest(2, 1));
    await Promise.all(requests);
  });

  it('limits the pending requests', async (context) => {
    const { connection, client } = await startClient(context, { maxPendingCount: 1 });
    const request = client.submit(EVENTS);
    await assertFailure(client.submit(EVENTS), NotAppliedError, 'queue_full');
    connection.sendReply(await connection.readRequest(1, 1));
    await request;
  });

  it('fails to connect after every address has failed twice, or at the timeout', async (context) => {
    const gateways = await MockGateways.start(context);
    const { addresses } = gateways;
    const check = assertFailure(Client.connect({ addresses }), PacklogError, 'unreachable', /session_table_full/);
    for (let count = 0; count < 4; count++)
      (await gateways.acceptConnection()).sendError(ERROR_CODES.session_table_full);
    await check;
    await assertFailure(Client.connect({ addresses }, { timeoutMs: 20 }), PacklogError, 'timeout');
  });

  it('keeps connecting while the gateways are overloaded', async (context) => {
    const gateways = await MockGateways.start(context);
    const connecting = Client.connect({ addresses: gateways.addresses });
    for (let count = 0; count < 5; count++)
      (await gateways.acceptConnection()).sendError(ERROR_CODES.too_many_connections);
    await (await gateways.acceptConnection()).acceptHello();
    await (await connecting).close(0);
  });

  it('reports its latencies, resends and connection', async (context) => {
    const { gateways, connection, client } = await startClient(context);
    const request = client.submit(EVENTS);
    await connection.readRequest(1, 1);
    const before = client.getStatistics();
    connection.sendError(ERROR_CODES.shutting_down);
    const next = await gateways.acceptConnection();
    await next.acceptHello();
    next.sendReply(await next.readRequest(1, 1));
    await request;
    const { gateway, transport, resendCount, dialCount, latency } = client.getStatistics();
    assert.deepEqual([gateway, transport, resendCount, dialCount], [`127.0.0.1:${next.socket.localPort}`, 'tcp', 1, 2]);
    assert.deepEqual([before.latency.getCount(), latency.getCount()], [0, 1]);
    assert.ok(latency.maxMs > 0 && latency.getQuantileMs(0.99) === latency.maxMs);
  });

  it('names the invalid value of a request', async (context) => {
    const { client } = await startClient(context);
    const cases: [Partial<Event>, RegExp][] = [
      [{ seat: -1 }, /seat is -1/],
      [{ show: 1.5 }, /show is 1.5/],
      [{ section: NaN }, /section is NaN/],
      [{ quantity: 65_536 }, /quantity is 65536/],
      [{ reservationId: 'order-1' }, /reservationId is 'order-1'/],
      [{ userData: new Uint8Array(33) }, /userData is 33/],
      [{ label: 'é'.repeat(25) }, /at most 48 bytes/],
      [{ operation: 'toString' as 'hold' }, /operation is 'toString'/],
    ];
    for (const [fields, message] of cases) {
      await assertFailure(
        client.submit([{ operation: 'hold', ...fields }]),
        NotAppliedError,
        'invalid_request',
        message,
      );
    }
    await assertFailure(client.submit([]), NotAppliedError, 'invalid_request', /event count is 0/);
    await assertFailure(
      client.submit(EVENTS, { timeoutMs: Infinity }),
      NotAppliedError,
      'invalid_request',
      /timeoutMs/,
    );
    const withoutSeat = { show: 1, section: 0, quantity: 1, reservationId: createId() } as HoldArguments;
    await assertFailure(client.hold(withoutSeat), NotAppliedError, 'invalid_request', /seat has the type undefined/);
  });

  it('names the invalid value of a configuration', async (context) => {
    const { addresses } = await MockGateways.start(context);
    const cases: [Partial<ClientConfig>, RegExp][] = [
      [{ addresses: [] }, /addresses is \[\]/],
      [{ addresses: ['127.0.0.1'] }, /expected host:port/],
      [{ clusterId: '12' }, /clusterId is '12'/],
      [{ requestTimeoutMs: 0 }, /requestTimeoutMs is 0/],
      [{ credentialFile: 'missing.credential' }, /missing.credential/],
      [{ credential: { authority: 'text', token: 'token' } }, /not a PEM certificate/],
    ];
    for (const [config, message] of cases) {
      await assertFailure(Client.connect({ addresses, ...config }), PacklogError, 'invalid_config', message);
    }
  });
});

it('fails a forbidden request, and resends a limited one until its timeout', async (context) => {
  const { connection, client } = await startClient(context);
  const refuseRequest = async (sequence: number, isForbidden: boolean, retryAfterMs: number) => {
    const frame = createFrame(FRAME_TYPES.refusal, 24, Number(isForbidden));
    (await connection.readRequest(sequence, sequence)).copy(frame, 8, 8, 16);
    frame.writeUInt32LE(retryAfterMs, 16);
    connection.socket.write(frame.fill('name', 20));
  };
  const forbidden = assert.rejects(client.submit(EVENTS), { code: 'forbidden', message: 'not applied: name' });
  await Promise.all([forbidden, refuseRequest(1, true, 0)]);
  const delayed = client.submit(EVENTS);
  await refuseRequest(2, false, 0);
  connection.sendReply(await connection.readRequest(2, 2));
  await delayed;
  const limited = client.submit(EVENTS, { timeoutMs: 1000 });
  await refuseRequest(3, false, 5000);
  await assert.rejects(limited, { code: 'limit_exceeded', message: /^not applied: name/ });
});

it('fails a shed request as not applied, and resends a dropped one', async (context) => {
  const { connection, client } = await startClient(context);
  const dropRequest = (request: Buffer, retryAfterMs: number) => {
    const frame = createFrame(FRAME_TYPES.refusal, 20, 2);
    request.copy(frame, 8, 8, 16);
    frame.writeUInt32LE(retryAfterMs, 16);
    connection.socket.write(frame);
  };
  const shed = assert.rejects(client.submit(EVENTS, { timeoutMs: 9000 }), {
    name: 'NotAppliedError',
    code: 'overloaded',
  });
  const dropped = client.submit(EVENTS);
  const request = await connection.readRequest(1, 1);
  assert.ok(request[5] === PRIORITIES.low && request.readUInt16LE(6) > 0 && request.readUInt16LE(6) <= 9000);
  const next = await connection.readRequest(2, 1);
  dropRequest(request, 1);
  dropRequest(next, 0);
  connection.sendReply(await connection.readRequest(2, 2));
  await Promise.all([shed, dropped]);
});
