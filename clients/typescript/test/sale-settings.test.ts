import assert from 'node:assert/strict';
import { it } from 'node:test';
import { Operations, type Event, type Result } from '../src/index.js';

/** A show with two allocations. Each request changes their sale state and the limit group to the same number. */
class ChangingSettings extends Operations {
  requestCount = 0;

  submit(events: readonly Event[]): Promise<Result[]> {
    const quantity = 1 + (this.requestCount++ % 2);
    const payload = Buffer.from(Uint32Array.of(2, 0, quantity, 0).buffer).toString('hex');
    const result: Result = { status: 'ok', state: 'none', quantity, seat: 0, sequence: 0, expiresAt: 0, payload };
    return Promise.resolve(events.map(() => result));
  }
}

it('reads the sale settings from one state', async () => {
  const { allocations, limitGroup } = await new ChangingSettings().getSaleSettings(1);
  const expected = limitGroup === 1 ? 'open' : 'paused';
  assert.deepEqual(
    allocations.map(({ saleState }) => saleState),
    [expected, expected],
  );
});
