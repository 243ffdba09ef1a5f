import assert from 'node:assert/strict';
import { describe, it, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { ERROR_CODES } from '../src/codes.js';
import { createFrame, FRAME_TYPES } from '../src/frames.js';
import { Client, type ClientConfig, OutcomeUnknownError } from '../src/index.js';
import { assertFailure } from './support/helpers.js';
import { expectFailure } from './support/known-bug.js';
import { MockGateways } from './support/mock-gateway.js';

const ORIGINAL_ID = 'c1'.repeat(16);
const RESTORED_ID = 'c2'.repeat(16);
/** The root of MockConnection.sendHistory. */
const ORIGINAL_ROOT = 0;

/** Returns a client that has learned two gateways, and has lost its connection. */
async function startClient(context: TestContext, config: Partial<ClientConfig> = {}, furtherAddresses: string[] = []) {
  const gateways = await MockGateways.start(context);
  const connecting = Client.connect({ addresses: gateways.addresses, onHistoryChange: () => undefined, ...config });
  const connection = await gateways.acceptConnection();
  const list = [...gateways.addresses, ...furtherAddresses].map((address) => `${address}\n`).join('');
  connection.socket.write(createFrame(FRAME_TYPES.gateways, 8 + list.length).fill(list, 8));
  connection.sendHistory(0);
  await connection.acceptHello();
  const client = await connecting;
  context.after(() => client.close(0));
  connection.socket.resetAndDestroy();
  return { gateways, client };
}

/** Answers the next hello, and returns its cluster ID. The gateway at an index without roots is down. */
async function refuseHello(gateways: MockGateways, rootsByIndex: number[][], isSuccessor = true): Promise<string> {
  const connection = await gateways.acceptConnection();
  const hello = await connection.readFrame('hello');
  const roots = rootsByIndex[gateways.addresses.indexOf(`127.0.0.1:${connection.socket.localPort}`)];
  if (roots === undefined) {
    connection.socket.resetAndDestroy();
  } else {
    const frame = createFrame(FRAME_TYPES.lineage, 24 + 4 * roots.length, Number(isSuccessor)).fill(
      RESTORED_ID,
      8,
      24,
      'hex',
    );
    roots.forEach((root, index) => frame.writeUInt32LE(root, 24 + 4 * index));
    connection.socket.write(frame);
    connection.sendError(ERROR_CODES.wrong_cluster);
  }
  return hello.toString('hex', 16, 32);
}

describe('a client after a restore', { concurrency: true }, () => {
  const restoredRoots = [5, ORIGINAL_ROOT];

  it('follows a successor once no address answers otherwise, and never a rehearsal', async (context) => {
    const { gateways, client } = await startClient(context);
    for (let attempt = 0; attempt < 4; attempt++)
      assert.equal(await refuseHello(gateways, [restoredRoots, restoredRoots], false), ORIGINAL_ID);
    for (let attempt = 0; attempt < 4; attempt++)
      assert.equal(await refuseHello(gateways, [restoredRoots, []]), ORIGINAL_ID);
    // The rest of a failed check, and a whole check.
    let attemptCount = 0;
    while ((await refuseHello(gateways, [restoredRoots])) === ORIGINAL_ID) assert.ok(++attemptCount <= 3);
    const resumption = await gateways.acceptConnection();
    await resumption.readFrame('hello');
    resumption.sendHistory(1);
    const registration = await gateways.acceptConnection();
    const hello = await registration.acceptHello(8n);
    assert.deepEqual([hello.toString('hex', 16, 32), hello.readBigUInt64LE(32)], [RESTORED_ID, 0n]);
    const request = client.submit([{ operation: 'lookup_show', show: 1 }]);
    registration.sendReply(await registration.readRequest(1, 1));
    await request;
  });

  it('known bug: each silent gateway delays a binary client after a restore', async (context) => {
    const silentAddresses: string[] = [];
    while (silentAddresses.length < 12) silentAddresses.push(...(await MockGateways.start(context)).addresses);
    const { gateways } = await startClient(context, {}, silentAddresses);
    const waitForRestoredHello = async () => {
      while ((await refuseHello(gateways, [restoredRoots, restoredRoots])) !== RESTORED_ID);
      return true;
    };
    // The HTTP clients of Go and TypeScript follow after 4 s.
    const hasFollowed = await Promise.race([waitForRestoredHello(), sleep(10_000, false)]);
    expectFailure(() => assert.ok(hasFollowed));
  });

  for (const [name, config, roots] of [
    ['an unrelated cluster', {}, [5, 6]],
    ['a restore of its configured cluster', { clusterId: ORIGINAL_ID }, restoredRoots],
  ] satisfies [string, Partial<ClientConfig>, number[]][]) {
    it(`stops at ${name}`, async (context) => {
      const { gateways, client } = await startClient(context, config);
      const request = client.submit([{ operation: 'lookup_show', show: 1 }]);
      const failure = assertFailure(request, OutcomeUnknownError, 'incompatible', /wrong_cluster/);
      // The reset is the first of the four failures of two rounds.
      for (let attempt = 0; attempt < 3; attempt++)
        assert.equal(await refuseHello(gateways, [roots, roots]), ORIGINAL_ID);
      await failure;
    });
  }
});
