import assert from 'node:assert/strict';
import { it } from 'node:test';
import { OPERATION_CODES } from '../src/codes.js';
import { encodeEvents } from '../src/events.js';
import { PRIORITIES } from '../src/frames.js';
import { createId, type Operation } from '../src/index.js';
import { getPriority, isUrgent, MAX_URGENT_WAIT_MS } from '../src/overload.js';
import { RequestWindow, WindowEntry } from '../src/window.js';

/** Queues holds, a release and a confirm. One window of requests is answered after each round trip. */
function runUntilConfirm(holdCount: number, getRoundTripMs: (round: number) => number) {
  const window = new RequestWindow<WindowEntry>();
  const addRequest = (operation: 'hold' | 'release' | 'confirm') => {
    const entry = new WindowEntry(
      encodeEvents([{ operation, show: 1, section: 0, seat: 0, reservationId: createId() }]),
    );
    window.addEntry(entry);
    return entry;
  };
  for (let count = 0; count < holdCount; count++) addRequest('hold');
  const [release, confirm, laterHold] = [addRequest('release'), addRequest('confirm'), addRequest('hold')];
  const shedEntries: WindowEntry[] = [];
  let now = 0;
  for (let round = 0; confirm.sequence === 0; round++) {
    now += getRoundTripMs(round);
    const entries = window.selectEntriesToShed();
    shedEntries.push(...entries);
    for (const entry of [...entries, ...window.listEntries().filter(({ sequence }) => sequence !== 0)])
      window.removeEntry(entry);
    window.takeTransmissions(now);
  }
  assert.equal(release.sequence, confirm.sequence - 1);
  assert.ok(!shedEntries.includes(laterHold));
  return { waitMs: now, shedCount: shedEntries.length };
}

it('sheds the holds before a confirm in an overload', () => {
  const { waitMs } = runUntilConfirm(16_000, () => 100);
  assert.ok(waitMs <= MAX_URGENT_WAIT_MS + 200, `the confirm waited for ${waitMs} ms`);
});

it('sheds nothing after an outage', () => {
  assert.equal(runUntilConfirm(16_000, (round) => (round === 1 ? 20_000 : 2)).shedCount, 0);
});

it('takes each operation that begins a hold for one', () => {
  const confirm = encodeEvents([{ operation: 'confirm', show: 1, section: 0, seat: 0, reservationId: createId() }]);
  for (const [name, code] of Object.entries(OPERATION_CODES)) {
    const events = Buffer.concat([confirm, confirm]);
    events.writeUInt8(code, 0);
    assert.equal(isUrgent(events), !name.startsWith('hold'), name);
  }
});

function addCalls(window: RequestWindow<WindowEntry>, count: number, operation: Operation, timeoutMs = 1000) {
  const events = encodeEvents([{ operation }]);
  const entries = Array.from(
    { length: count },
    () => new WindowEntry(events, 0, timeoutMs, getPriority(events, timeoutMs)),
  );
  for (const entry of entries) window.addEntry(entry);
  return entries;
}

it('keeps the slots of abandoned requests until a reply or a resend timeout', () => {
  const window = new RequestWindow<WindowEntry>();
  const abandoned = addCalls(window, 64, 'hold');
  window.takeTransmissions(0);
  for (const entry of abandoned) {
    window.recordAbandonment(entry, true);
    window.removeEntry(entry);
  }
  addCalls(window, 10, 'hold', 30_000);
  assert.equal(window.takeTransmissions(1000).length, 0);
  window.recordResendTimeout();
  assert.equal(window.takeTransmissions(1000).length, 1);
  window.congestion.releaseAbandonedSlots(1000, 4);
  assert.equal(window.takeTransmissions(1000).length, 3);
});

it('keeps sheddable calls within the congestion window, unless an urgent one is behind them', () => {
  const window = new RequestWindow<WindowEntry>();
  window.congestion.observeShedding(0, 100, 8);
  addCalls(window, 10, 'hold');
  assert.equal(window.takeTransmissions(99).length, 0);
  assert.equal(window.takeTransmissions(100).length, 4);
  addCalls(window, 1, 'release');
  addCalls(window, 1, 'hold');
  assert.equal(window.takeTransmissions(100).length, 7);
});

it('sheds queued reads before holds, and no confirm or call with a long timeout', () => {
  const window = new RequestWindow<WindowEntry>();
  const [reads, holds] = [addCalls(window, 1, 'lookup'), addCalls(window, 1, 'hold')];
  addCalls(window, 1, 'confirm');
  addCalls(window, 1, 'hold', 10_000);
  assert.deepEqual(window.selectOverdueEntries(0), []);
  window.congestion.observeQueueDelay(0, 25, 1);
  assert.deepEqual(window.selectOverdueEntries(600), []);
  assert.deepEqual(window.selectOverdueEntries(700), reads);
  assert.deepEqual(window.selectOverdueEntries(900), [...reads, ...holds]);
  assert.deepEqual(window.selectOverdueEntries(1000), []);
});

it('sends the remaining time, and lets no gateway shed a copy that follows an unrefused one', () => {
  const window = new RequestWindow<WindowEntry>();
  addCalls(window, 1, 'hold');
  const copies = window.takeTransmissions(100);
  window.recordDisconnect();
  addCalls(window, 1, 'hold', 390); // It is about to expire, so it is not sent.
  addCalls(window, 1, 'hold', 500);
  copies.push(...window.takeTransmissions(300));
  assert.deepEqual(
    copies.map(({ timeoutMs, priority }) => [timeoutMs, priority]),
    [
      [900, PRIORITIES.normal],
      [700, PRIORITIES.bulk],
      [200, PRIORITIES.normal],
    ],
  );
});
