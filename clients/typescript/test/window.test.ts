import assert from 'node:assert/strict';
import { it } from 'node:test';
import { WINDOW_SIZE } from '../src/congestion.js';
import { EVENT_SIZE } from '../src/events.js';
import type { Transmission } from '../src/frames.js';
import { RequestWindow, WindowEntry } from '../src/window.js';
import { createRandom } from './support/helpers.js';

type Response = { kind: 'results' | 'gap' | 'busy' | 'stale'; copy: Transmission };

const FAULT_STEP_COUNT = 1500;

/** A window, a gateway that disconnects, and the session table of docs/reference/sessions.md. */
class Simulation {
  readonly window = new RequestWindow<WindowEntry>();
  /** The submission indexes of requests, by outcome. */
  readonly applied: number[] = [];
  readonly answered: number[] = [];
  readonly notApplied: number[] = [];
  readonly #getRandom: (limit: number) => number;
  #submittedCount = 0;
  #copies: Transmission[] = [];
  /** The copies of lost connections, which can reach the log at any later time. */
  readonly #delayedCopies: Transmission[] = [];
  #responses: Response[] = [];
  #lowestSequence = 1;
  #nextSequence = 1;

  constructor(seed: number) {
    this.#getRandom = createRandom(seed);
  }

  injectFault(): void {
    const choice = this.#getRandom(100);
    if (choice < 10) {
      for (let count = this.#getRandom(12); count > 0; count--) {
        this.window.addEntry(new WindowEntry(Buffer.from(String(this.#submittedCount++))));
      }
    } else if (choice < 16 && this.window.pendingCount > 0) {
      const entry = this.window.listEntries()[this.#getRandom(this.window.pendingCount)] as WindowEntry;
      if (!entry.mayBeApplied) this.notApplied.push(Number(entry.events.toString()));
      this.window.removeEntry(entry);
    } else if (choice === 16) {
      this.#delayedCopies.push(...this.#copies);
      this.#copies = [];
      this.#responses = [];
      this.window.recordDisconnect();
    } else if (choice === 17) {
      this.window.rewindCursor();
    } else if (choice >= 97) {
      this.window.recordResendTimeout();
    } else if (choice < 30) {
      for (const copy of this.#delayedCopies.splice(this.#getRandom(8), 3)) this.#executeCopy(copy, false);
    }
  }

  /** Returns whether anything is still in transit. */
  runStep(hasFaults: boolean): boolean {
    for (const copy of this.window.takeTransmissions()) {
      assert.ok(copy.lowestUnanswered <= copy.sequence && copy.sequence < copy.lowestUnanswered + WINDOW_SIZE);
      this.#copies.push(copy);
    }
    const isActive = this.#copies.length + this.#responses.length > 0;
    for (const copy of this.#copies.splice(0, this.#getRandom(8))) {
      this.#responses.push({ kind: this.#executeCopy(copy, hasFaults && this.#getRandom(20) === 0), copy });
    }
    for (const response of this.#responses.splice(0, this.#getRandom(8))) this.#handleResponse(response);
    return isActive;
  }

  #executeCopy({ sequence, lowestUnanswered, events }: Transmission, isCacheFull: boolean): Response['kind'] {
    this.#lowestSequence = Math.max(this.#lowestSequence, lowestUnanswered);
    this.#nextSequence = Math.max(this.#nextSequence, this.#lowestSequence);
    if (sequence < this.#lowestSequence) return 'stale';
    if (sequence > this.#nextSequence) return 'gap';
    if (sequence === this.#nextSequence) {
      if (isCacheFull && sequence > this.#lowestSequence) return 'busy';
      this.#nextSequence++;
      this.applied.push(Number(events.toString()));
    }
    return 'results';
  }

  #handleResponse({ kind, copy }: Response): void {
    const entry = this.window.recordReply(copy.sequence);
    if (entry === undefined) return;
    assert.notEqual(kind, 'stale');
    if (kind === 'results') {
      this.answered.push(Number(entry.events.toString()));
      this.window.removeEntry(entry);
    } else {
      this.window.requestResend(entry, kind === 'busy');
    }
  }
}

it('applies requests at most once and in order, and completes them without the resend timeout', () => {
  for (let seed = 1; seed <= 300; seed++) {
    const simulation = new Simulation(seed);
    for (let step = 0; step < FAULT_STEP_COUNT; step++) {
      simulation.injectFault();
      simulation.runStep(true);
    }
    for (let step = 0; simulation.runStep(false); step++) assert.ok(step < 100_000, `seed ${seed} does not terminate`);
    const applied = new Set(simulation.applied);
    assert.equal(simulation.window.pendingCount, 0, `seed ${seed} leaves pending requests`);
    assert.deepEqual(
      simulation.applied,
      [...applied].sort((left, right) => left - right),
      `seed ${seed} repeats or reorders`,
    );
    assert.ok(
      simulation.answered.length > 0 && simulation.answered.every((index) => applied.has(index)),
      `seed ${seed} answers wrongly`,
    );
    assert.ok(
      !simulation.notApplied.some((index) => applied.has(index)),
      `seed ${seed} reports an applied request as not applied`,
    );
  }
});

it('keeps the outcome unknown after a gap, because the gateway may log that copy again', () => {
  const window = new RequestWindow();
  const entry = new WindowEntry(Buffer.alloc(0));
  window.addEntry(entry);
  window.takeTransmissions();
  window.recordReply(1);
  window.requestResend(entry, false);
  assert.ok(entry.mayBeApplied);
});

function createWindow(entryCount: number) {
  const window = new RequestWindow();
  const entries = Array.from({ length: entryCount }, () => new WindowEntry(Buffer.alloc(0)));
  for (const entry of entries) window.addEntry(entry);
  const takeSequences = () => window.takeTransmissions().map(({ sequence }) => sequence);
  takeSequences();
  return { window, entries, takeSequences };
}

it('sends requests one at a time after their second gap', () => {
  const { window, takeSequences } = createWindow(3);
  for (const expected of [[1, 2, 3], [1]]) {
    window.requestResend(window.recordReply(2) as WindowEntry, false);
    assert.deepEqual(takeSequences(), expected);
  }
});

it('resends only the lowest request at each resend timeout, which doubles up to 40 s', () => {
  const { window, takeSequences } = createWindow(3);
  for (const expectedTimeoutMs of [5000, 10_000, 20_000, 40_000, 40_000]) {
    assert.equal(window.resendTimeoutMs, expectedTimeoutMs);
    window.recordResendTimeout();
    assert.deepEqual(takeSequences(), [1]);
  }
});

it('keeps the backoff until a request that follows the resend timeout has results', () => {
  const { window, entries, takeSequences } = createWindow(3);
  window.recordResendTimeout();
  for (const entry of entries) window.recordResults(entry);
  assert.equal(window.resendTimeoutMs, 10_000);
  const later = new WindowEntry(Buffer.alloc(0));
  window.addEntry(later);
  takeSequences();
  window.recordResults(later);
  assert.equal(window.resendTimeoutMs, 5000);
});

it('transmits one request at a time after a busy reply that causes no rewind itself', () => {
  const { window, entries, takeSequences } = createWindow(3);
  window.rewindCursor();
  assert.equal(window.requestResend(entries[1] as WindowEntry, true), false);
  assert.deepEqual(takeSequences(), [1]);
});

it('times an abandoned request until it or a later one has a reply, or the connection changes', () => {
  const window = new RequestWindow<WindowEntry>();
  const abandonRequest = (now: number) => {
    const entry = new WindowEntry(Buffer.alloc(EVENT_SIZE));
    window.addEntry(entry);
    window.takeTransmissions(now);
    window.recordAbandonment(entry);
    window.removeEntry(entry);
  };
  [10, 20].forEach(abandonRequest);
  assert.equal(window.lowestStartTime, 10);
  assert.equal(window.takeAbandonedStartTime(1), 10);
  [30, 40].forEach(abandonRequest);
  assert.deepEqual([window.takeAbandonedStartTime(2), window.lowestStartTime], [undefined, 30]);
  assert.deepEqual([window.takeAbandonedStartTime(4), window.lowestStartTime], [undefined, undefined]);
  abandonRequest(50);
  window.recordDisconnect();
  assert.equal(window.lowestStartTime, undefined);
});

it('resends refused requests in order, and knows their outcome only if every copy was refused', () => {
  const window = new RequestWindow<WindowEntry>();
  const [first, second] = [new WindowEntry(Buffer.alloc(EVENT_SIZE)), new WindowEntry(Buffer.alloc(EVENT_SIZE))];
  const takeSequences = () => window.takeTransmissions().map(({ sequence }) => sequence);
  window.addEntry(first);
  assert.deepEqual(takeSequences(), [1]);
  window.recordDisconnect();
  window.addEntry(second);
  assert.deepEqual(takeSequences(), [1, 2]);
  for (const entry of [first, second]) {
    assert.equal(window.recordRefusal(entry.sequence), entry);
    window.resendRefusedEntry(entry);
  }
  assert.deepEqual([first.mayBeApplied, second.mayBeApplied], [true, false]);
  assert.deepEqual(takeSequences(), [1]);
  window.removeEntry(first);
  assert.deepEqual(takeSequences(), [2]);
  assert.ok(second.mayBeApplied);
});
