# 7001: Seats that were held before `--max-held-seats` did not count (K59)

Found by a model-run audit. 6513 has the earlier verdict.

**Effect.** A limit that an operator set during a flood of holds allowed that many further seats.

**Cause.** Only requests with a limit were counted, to save an access per ticket.

**Fix.** From rules version 5, every credential's held seats are counted. Holds from before those rules stay uncounted until they end.
A scan at the first limited request would instead have stopped execution for the whole table of tickets.

**Tests.** `TestSeatsHeldBeforeALimitCountFromRulesVersion5`, `TestSeatsHeldBeforeALimitCount`.

**Cost.** 4 bytes per ticket. `BenchmarkOnSale/seats=10M` with an actor on each request, alternating on two cores of a machine with a load of 100:
155, 154 and 150 ns per event before, and 190, 183 and 190 after. The new array is prefetched.
