# 2145: An independent check of compacted reservations

| Run | Size | Violations |
| --- | --- | --- |
| Real processes: 4.1 million seats expire during kills, then each hold is redelivered and confirmed | 64,000 orders | None |
| Then orders of two lines expire, all replicas are killed, and the lines are renewed one by one | 3,000 orders | None |
| The long mode of the fuzzer of entry 2105, with and without compaction, 30 s each | 4,798 histories | None |

That fuzzer's first oracle expected every chain with a confirmation to be recognized for ever. The oracle of this run expects that only
with an operation ID, as the manual does. The reports of the first one were not reproduced or classified. Both count the hour from
the call, although the manual counts it from the end of the hold.

**Open.** With `tickets` at its ceiling, a confirmation, a release or a lookup of a compacted reservation gets `state_full` and has no
effect. The runbook says that confirmations and releases keep working in a full table.

The changed tests of compaction, prune markers, `verify` and the benchmark keep their assertions or assert the decided behavior.
`TestAbandonedHoldsDoNotFillTheTickets` allows three records per order instead of one, which is the price of entry 2010.
