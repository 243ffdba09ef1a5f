import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { createId, NotAppliedError, Operations, type Event, type Result } from '../src/index.js';

const EMPTY_RESULT: Result = {
  status: 'ok',
  state: 'held',
  quantity: 0,
  seat: 0,
  sequence: 0,
  expiresAt: 0,
  payload: '0'.repeat(32),
};

/** One reservation of seats, which loses its oldest seat after the request with the number releaseAfter. */
class OneReservation extends Operations {
  requestCount = 0;
  releaseAfter = 0;
  seats: number[] = [];

  submit(events: readonly Event[]): Promise<Result[]> {
    const results = events.map(({ value = 0 }): Result => {
      const seat = this.seats[value];
      if (seat === undefined) return { ...EMPTY_RESULT, status: 'reservation_not_found' };
      const payload = this.seats.length.toString(16).padStart(32, '0'); // The digest of the seats.
      return { ...EMPTY_RESULT, seat, quantity: this.seats.length, payload };
    });
    this.requestCount++;
    if (this.requestCount === this.releaseAfter) this.seats.shift();
    return Promise.resolve(results);
  }
}

/** Has the status of each section. The work budget of a request covers two sections. */
class SectionStatuses extends Operations {
  constructor(readonly statuses: Result['status'][]) {
    super();
  }

  submit(events: readonly Event[]): Promise<Result[]> {
    const results = events.map(({ section = 0 }, index): Result => {
      const status = index < 2 ? this.statuses[section] : undefined;
      return { ...EMPTY_RESULT, status: status ?? 'work_limit_exceeded' };
    });
    return Promise.resolve(results);
  }
}

describe('operations', () => {
  it('reports the decisive result of a hold over several sections', async () => {
    const holdInSections = (...statuses: Result['status'][]) =>
      new SectionStatuses(statuses).holdBestAvailableInSections({
        show: 1,
        sections: [...statuses.keys()],
        quantity: 2,
        reservationId: createId(),
        customerId: createId(),
      });
    for (const [first, status] of [
      ['sold_out', 'temporarily_held'],
      ['sold_out', 'no_adjacent_seats'],
      ['no_adjacent_seats', 'work_limit_exceeded'],
      ['temporarily_held', 'customer_limit_exceeded'],
      ['reservation_conflict', 'customer_mismatch'],
    ] as const) {
      await assert.rejects(holdInSections(first, status), { status });
    }
    assert.equal((await holdInSections('sold_out', 'sold_out', 'sold_out', 'sold_out', 'ok')).section, 4);
  });

  it('sends nothing for an absent argument', async () => {
    const operations = new OneReservation();
    const absent = undefined as unknown as number;
    const seats = { show: 1, section: 0, seat: 0, quantity: 1, reservationId: createId() };
    for (const call of [
      () => operations.setSaleState(absent, 'closed'),
      () => operations.extend({ ...seats, timeoutSeconds: absent }),
      () =>
        operations.transfer({ ...seats, targetReservationId: createId(), customerId: undefined as unknown as string }),
      () => operations.getSeat({ ...seats, seat: absent }),
      () => operations.scanSeats({ ...seats, seat: absent }),
      () => operations.getAvailability({ show: 1, section: absent }),
      () => operations.getShow(absent),
      () => operations.applyEvent({ ...seats, operation: 'refund', seat: absent }),
      () => operations.applyChain([{ operation: 'refund_reservation', reservationId: createId(), show: absent }]),
      () => operations.confirmPayment({ ...seats, paymentId: undefined as unknown as string }),
      () => operations.resolveSection(absent, 'Stalls'),
      () => operations.resolveSeat({ show: 1, section: absent }, 'A', '1'),
    ]) {
      await assert.rejects(call, NotAppliedError);
    }
    assert.equal(operations.requestCount, 0);
  });

  it('omits no seat of a large reservation that changes during the read', async () => {
    const operations = new OneReservation();
    operations.seats = Array.from({ length: 100 }, (_, index) => index);
    operations.releaseAfter = 2;
    const tickets = await operations.getReservation(createId());
    assert.deepEqual(
      tickets.map(({ seat }) => seat),
      operations.seats,
    );
  });
});
