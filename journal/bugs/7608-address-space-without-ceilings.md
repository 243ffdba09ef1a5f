# 7608: Address space without the ceilings (K35, open)

**Found by** a model-run test. Entry 808 has the cause.

**Attempt.** The arrays reserved only the configured limits, without `IsRaisable` and `SeatCountCeiling`. The default ticketing state then mapped 41 GiB
instead of 214 GiB. But the samples of 0.5 in `test/formats` no longer opened, for example with "array 321 of inventory.endedHoldPartition does not
match the checkpoint". No limit could be raised either, and the second state for a replay of the feed would still exceed 64 GiB.

**Why it was dropped.** The ceilings decide the layout of checkpoints and the results of `raise_limit`, so they cannot depend on one machine's `ulimit`.

**Left to try.** Keep the layout, choose the addresses without mapping them, and map each array's part when a limit admits it. Every table must then state
which of its elements a limit makes reachable, and a mistake there is a crash of all replicas.

**Test.** `TestKnownBugReplicaNeedsMoreThan64GiBOfAddressSpace`.
