import assert from 'node:assert/strict';
import { it } from 'node:test';
import { OPERATION_CODES } from '../src/codes.js';
import { encodeEvents } from '../src/events.js';
import { createId } from '../src/index.js';
import { isUrgent, MAX_URGENT_WAIT_MS } from '../src/overload.js';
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
