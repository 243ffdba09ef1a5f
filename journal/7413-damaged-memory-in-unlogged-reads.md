# 7413: A replica with damaged memory serves wrong unlogged reads (K20, open)

Found by a model-run test of the majority's results ([2115](2115-checked-replays.md)). `TestKnownBugUnloggedReadServesDamagedState`
shows it. Its other parts are in [8402](8402-damage-of-an-unwritten-chunk.md) and [8403](8403-second-replay.md).

## Failed attempts

**Compare two replicas.** `QueryState` asked the other replicas too, and returned an answer only if one of them gave the same, apart from its age. On three real replicas, an idle cluster served its seat maps. With one
client holding seats, 3 of 6 seat maps got 503, because each replica had computed its cached map at another op. All 12 lists got 503, also when idle. The unchanged build answered all 24.

A working design needs two replicas that compute each read at one agreed op, and list snapshots that both keep under one cursor. It would also make every read depend on the primary while a backup is down. It was not built, so
this is no proof that no fix exists.

**Withhold the last ops before a gap.** That ended the bug of `TestKnownBugReplayBeforeAGapIsUnchecked`. But no digest will ever cover those ops, so their confirmed changes would be unreadable on every replica with that gap, with intact memory too.
