# 2105: An independent check of ended holds

The check took half an hour, and used none of the project's models. Its oracle compares a reservation's seats before and after each
redelivery. A second state machine gets no redelivery and only half of the rejected calls, and must give the same results. A third
never compacts an expired reservation.

| Run, after the fixes | Size | Violations |
| --- | --- | --- |
| In process: random calls and chains, up to hours of logged time, with and without compaction | 17,000 histories | The open one below |
| In process: the same across the start of rules version 4 | 16,000 histories | Only facts that 0.4 did not record, now in the upgrade guide |
| In process: a table of 65,536 records, full for hours, with current, skewed, constant and random dates | 720,000 redeliveries | None |
| Real processes: Go, TypeScript, HTTP and the CLI, by label and index, with kills, a pause, a full restart and a restore | 10,000 redeliveries | None |
| The same after a rolling upgrade from 0.4 under load, with its clients and one of its gateways | 10,000 redeliveries | None |
| Real processes: 4.1 million seats expire within seconds, during kills | 64,000 orders | None |

## Finds

1. **After a mass expiry, half an order was sold.** A compacted reservation was the sum of its holds' keys, and the key of an order
   line had no section. Line 0 in two sections is what two default calls produce.
2. The same sum gave `hold_expired` to a complete order: it also subtracted a hold that had been released, and it applied to every show.
   A whole release did not remove it once the reservation had a sold seat.
3. One `attempt` could not renew line 0 of two sections: the second hold got `reservation_ended`.
4. A named hold that got `repeated` on an order line's seats applied after that line had ended.
5. `packlog release` printed no result for a cancellation without seats.
6. The manual promised that any chain with a confirmation is recognized for ever. Its unconfirmed holds need an operation ID for that.

| Option for 1 and 2 | Effect |
| --- | --- |
| End a compacted reservation as a whole | One record and no rule, but a new `attempt` would fail in every large sale. |
| A count, and a marker per line or range | Exact, but three records instead of one for the most common order |
| The same, with a lone line 0 stored inside the count's record | Chosen. Named seats take three records as before, and any other lone line three instead of one. |

Counts per show would have needed records of their own, so a reservation of several shows keeps its tickets.

The record of a line had no room for its seats, so a hold that named them did not replace it. The last section of entry 2010 replaces
this design.

## The changed tests of entries 2010 and 2011

Each is as strict as before, or asserts the decided behavior. The holds that got an `attempt` keep their assertions. The two tests that
now redeliver a whole chain had asserted the bug. The guesses about 0.2 are still asserted under rules version 3, and their replacement
under 4. `reservation_id_too_old` and `ended_holds` left two general checks, and each has a test of its own. The map test got a table that fits its records.
