import assert from 'node:assert/strict';
import { it } from 'node:test';
import { createId, Operations, type Event, type Result } from '../src/index.js';

/** A reservation of 128 seats. Its halves are swapped for the first 10 reads of its second half. */
class ReorderedReservation extends Operations {
  swapCount = 0;

  submit(events: readonly Event[]): Promise<Result[]> {
    const isSwapped = events[0]?.value === 64 && this.swapCount++ < 10;
    const payload = '0'.repeat(31) + (isSwapped ? '2' : '1');
    const results = events.map(({ value = 0 }): Result => {
      const seat = isSwapped ? value - 64 : value;
      return { status: 'ok', state: 'held', quantity: 128, seat, sequence: 0, expiresAt: 0, payload };
    });
    return Promise.resolve(results);
  }
}

it('reads a large reservation from one state', async () => {
  const tickets = await new ReorderedReservation().getReservation(createId());
  assert.equal(new Set(tickets.map(({ seat }) => seat)).size, 128);
});
