import assert from 'node:assert/strict';
import { it } from 'node:test';
import { Operations, type Event, type Result } from '../src/index.js';

const STORED_NAMES = ['Priv\u00e9', 'Gold'];

/** A show with STORED_NAMES as its price levels. The cluster composes names from rules version 3. */
class ShowWithPriceLevels extends Operations {
  composesNames = true;

  submit(events: readonly Event[]): Promise<Result[]> {
    return Promise.resolve(
      events.map(({ operation, value = 0, priceLevel = 'Gold' }): Result => {
        const requestedName = this.composesNames ? priceLevel.normalize() : priceLevel;
        const name = operation === 'lookup_price_level' ? (STORED_NAMES[value - 1] ?? '') : requestedName;
        const status = STORED_NAMES.includes(name) ? 'ok' : 'class_not_found';
        const payload = Buffer.from(name).toString('hex').padEnd(32, '0');
        const quantity = operation === 'lookup_availability' ? 0 : 1; // The section is not a pool.
        return { status, state: 'held', quantity, seat: 1, sequence: 0, expiresAt: 0, payload };
      }),
    );
  }
}

it('searches a decomposed price level only if the cluster finds it', async () => {
  const show = new ShowWithPriceLevels();
  const priceLevels = STORED_NAMES.map((name) => name.normalize('NFD'));
  const id = '1'.repeat(32);
  const search = { show: 1, sections: [0], priceLevels, quantity: 1, reservationId: id, customerId: id };
  await show.holdBestAvailableInSections(search);
  show.composesNames = false;
  await assert.rejects(show.holdBestAvailableInSections({ ...search, show: 2 }), /class_not_found/);
});
