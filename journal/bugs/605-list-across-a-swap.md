# 605: A list omitted one reservation and repeated another

Model-run tests of recorded requests and of the feed found it. Between two pages, one chain exchanged all seats of two
reservations.

**Cause.** The cursor is a table index. Both entries were removed and created again, and the free list swapped their indexes.

**Fix.** That of [604](604-exchange-dropped-the-customer.md) keeps the index.

**Cost.** It needs rules version 3.

**Evidence.** `TestScanListsEachReservationOnceAcrossASwapOfSeats` failed before. On three replicas, both cases now list each
reservation once.
