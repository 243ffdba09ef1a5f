# 668: `lookup --seat 1,2,...` showed half of one hold

Found by a model-run test of the clients and commands. About 20 of 200 lookups of 8 seats printed a state that never
existed.

**Cause.** Each seat had its own request.

**Fix.** One more request reads the states, owners and expiry times of all seats, and the command repeats its reads
until they match. `--all-seats` still joins pages; see [652](652-torn-show-reads.md).

**Cost.** One more commit. The documented limit of 64 seats now applies to `lookup` too.

**Test.** `TestLookupOfSeveralSeatsShowsNoPartOfAHold`. A rerun on real processes found no wrong output in 200 lookups.
