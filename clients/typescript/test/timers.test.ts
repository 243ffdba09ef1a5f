import assert from 'node:assert/strict';
import { it, type TestContext } from 'node:test';
import { ReplyHasher } from '../src/checksum.js';
import { loadSettings } from '../src/config.js';
import { encodeEvents } from '../src/events.js';
import { PacklogError } from '../src/index.js';
import { Request, Session } from '../src/session.js';
import { waitUntil } from './support/helpers.js';
import { MockGateways } from './support/mock-gateway.js';

const KEEP_ALIVE_INTERVAL_MS = 60_000;

/** Returns a ready session. Its clock moves and its timers run only in advanceTime. */
async function startSession(context: TestContext) {
  let now = 0;
  context.mock.method(performance, 'now', () => now);
  context.mock.method(globalThis, 'setTimeout', () => undefined);
  const gateways = await MockGateways.start(context);
  const session = new Session(await loadSettings({ addresses: gateways.addresses }), await ReplyHasher.create());
  context.after(() => session.stop(new PacklogError('closed', 'the test has ended')));
  const connection = await gateways.acceptConnection();
  await connection.acceptHello(7n, KEEP_ALIVE_INTERVAL_MS);
  await waitUntil('the session is ready', () => session.getStatistics().gateway !== undefined);
  return {
    connection,
    advanceTime: (durationMs: number) => session.handleTick((now += durationMs)),
    submitRequest: () =>
      new Promise((resolve) =>
        session.addRequest(new Request(encodeEvents([{ operation: 'lookup_show' }]), Infinity, resolve)),
      ),
    /** Delivers a reply without the socket, so that it is handled before the next call. */
    deliverExtraReply: (sequence: number) =>
      session.handleReply({
        type: 'reply',
        queueDelayMs: 0,
        status: 2,
        sequence,
        checksum: 0n,
        results: Buffer.alloc(0),
      }),
  };
}

it('restarts the resend timeout at a reply to a request that is no longer pending', async (context) => {
  const { connection, advanceTime, submitRequest, deliverExtraReply } = await startSession(context);
  const first = submitRequest();
  connection.sendReply(await connection.readRequest(1, 1));
  await first;
  void submitRequest();
  await connection.readRequest(2, 2);
  advanceTime(4000);
  deliverExtraReply(1);
  advanceTime(4000);
  void submitRequest();
  await connection.readRequest(3, 2);
  advanceTime(1000);
  await connection.readRequest(2, 2);
});

it('counts every reply as a refresh', async (context) => {
  const { connection, advanceTime, submitRequest, deliverExtraReply } = await startSession(context);
  const first = submitRequest();
  connection.sendReply(await connection.readRequest(1, 1));
  await first;
  advanceTime(KEEP_ALIVE_INTERVAL_MS - 1);
  deliverExtraReply(1);
  advanceTime(KEEP_ALIVE_INTERVAL_MS - 1);
  void submitRequest();
  await connection.readRequest(2, 2);
  assert.equal(connection.refreshCount, 0);
});

it('sends no refresh while a request is pending', async (context) => {
  const { connection, advanceTime, submitRequest } = await startSession(context);
  void submitRequest();
  await connection.readRequest(1, 1);
  advanceTime(KEEP_ALIVE_INTERVAL_MS);
  await connection.readRequest(1, 1);
  assert.equal(connection.refreshCount, 0);
});
