# 1251: A list fails during steady transfers (open)

**Found by** a model-run check of entry 1120, on real processes. `packlog list` read 30,000 reservations in 0.9 s. It finished during
holds, and at 1 transfer per second in that show. It failed in 2 of 3 runs at 5 per second, and in all at 20.

**Cause.** Each transfer restarts the list, at most 16 times.

**Test.** `TestKnownBugListFailsDuringSteadyTransfers`.

## Why it stays open

The earlier behavior was worse: 2c04144 finished those lists, with up to 7 seats twice. The error names `tail --from snapshot`, which
lists one state. A fix is left to try, and was not attempted: build the list from that snapshot if the credential may read it.
