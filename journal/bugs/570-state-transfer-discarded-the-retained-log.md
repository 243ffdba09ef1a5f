# 570: State transfers discarded the retained log

Found by a model-run check of the documented caveats. A rolling restart under load lost 65,000 of 193,000 events within
`retention_bytes`. Replacing each disk in turn had the same effect.

**Cause.** A replica that was two checkpoint intervals behind, or empty, took the latest checkpoint whether or not another replica
kept the log before it.

**Fix.** It takes the latest checkpoint only if two peers have the whole retained log, or if the only running peer has and the
majority waits. An event log never takes that shortcut. Otherwise it repairs, from the oldest retained checkpoint of the longest
log if no peer has its next op. A new state flag tells a log that the retention has shortened from one that a transfer has, and
replaces the estimate of [entry 277](277-history-after-a-rolling-restart.md). Without an archive, `status` is degraded while
one replica alone has part of the log. The first version repaired a short gap before the second peer had answered, which failed
`TestRollingUpgradeFailsNoRequest` now and then; it now waits up to 1 s for that peer.

**Cost.** The second and third replaced disk, and each one of an event log, fetch and execute the whole retained log. The primary
does not throttle, so that ends only while the load is below the rate of replay. If the peers recycle faster, the replica falls
back to the latest checkpoint. The peer with the longest log need not have the oldest checkpoint, so a full retention can lose its
oldest part early.

**Test.** `TestRetainedLogSurvivesRestartsAndReplacedDisks`, `TestRecycledLogSurvivesTheReplacementOfEachDisk` and
`TestStatusReportsProblemsOfTheRetainedLog` fail without the fix. On real processes, every event of the rolling restart is now
readable.

In one run, an erased event log replica fetched 400 MiB and rejoined within 4 s, beside about 140 MiB/s of appends.
