# 7413: A replica with damaged memory serves wrong unlogged reads (K20, open)

Found by a model-run test of the majority's results ([2115](../2115-checked-replays.md)). `TestKnownBugUnloggedReadServesDamagedState`
shows it. Its other parts are in [8402](8402-damage-of-an-unwritten-chunk.md) and [8403](8403-second-replay.md).

## Failed attempts

**Compare two replicas.** `QueryState` asked the other replicas too, and returned an answer only if one of them gave the same, apart from its age. On three real replicas, an idle cluster served its seat maps. With one
client holding seats, 3 of 6 seat maps got 503, because each replica had computed its cached map at another op. All 12 lists got 503, also when idle. The unchanged build answered all 24.

**Compare two replicas at one op** (ac90d4af, reverted). A replica ran each of ticketing's reads after the last op of an interval of 20 ms of logged time, or after 40 ms without one. A node asked the backups at once,
then the primary too, and served an answer that two gave. Both kept a list under one cursor. A library's reads were not compared, because its `AnswerQuery` need not be deterministic.

| Real processes | Before | Attempt |
| --- | --- | --- |
| 50,000 requests/s, three runs: p99 of maps and counts | 5.5, 3.9, 4.5 ms | 4.6, 4.1, 10.4 ms |
| The same: a list of about 120,000 tickets | 2.9 to 3.3 s | 3.6 to 3.8 s |
| 250,000 requests/s offered, one backup killed, three runs: a list of 50,000 tickets | 1.5 to 1.6 s | 2.6 to 6.0 s |
| 1,000 requests/s, one backup killed, the others delayed by 30 ms, two runs on a busy machine: p99 of maps and counts | 35, 21 ms | **Over 1% fail** |
| 20,000 requests/s offered on an overloaded machine, one run: lists that end | 10 of 10 | 3 of 8 |

So a working majority no longer served its maps, which the manual promises. The likely cause is that a backup whose log arrives more than an interval late selects an earlier op than the primary.
The attempt also had three defects that more work could remove: it waited for a paused backup in each read, did not prefer learners, and had no rule for replicas of 0.5.

This is no proof that no fix exists. Untried: the first replica names a later op, and both read there, with a rule for a log that does not reach it. In any such design the primary computes every read while
one of three replicas is down. Confirming each read by a checkpoint's state hash was not built, because a map must write nothing to the log.

**Withhold the last ops before a gap.** That ended the bug of `TestKnownBugReplayBeforeAGapIsUnchecked`. But no digest will ever cover those ops, so their confirmed changes would be unreadable on every replica with that gap, with intact memory too.
