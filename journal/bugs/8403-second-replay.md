# 8403: Damage of one replay gave wrong changes where no digest covers them (partly open)

Found by model-run tests of the majority's results ([7413](7413-damaged-memory-in-unlogged-reads.md), [7414](7414-limits-of-the-fourth-release.md)); the [check of the arguments](../checks/7017-check-of-the-arguments.md) named the fix.

**Effect.** Ticketing's feed delivered a single replay of the last ops before a gap in the log, and of every op before rules version 4, also after the upgrade. Damaged memory in that copy of the state gave wrong changes.

**Fix.** Those ops now get a trial replay on another copy of the state, as a library's ops do. The delivery must repeat the trial's digest after each op. Before rules version 4 that digest omits the changes,
so the trial also keeps a hash of them.

**Tests.** `TestDamagedReplayBeforeAGapDeliversNoWrongChange` and `TestDamagedReplayOfEarlierRulesDeliversNoWrongChange` damage each of the replays in turn.

**What remains.** A fault that changes both replays alike, such as a wrong build, passes. `TestKnownBugReplayBeforeAGapIsUnchecked` and `TestKnownBugNoMajorityChecksTheChangesOfRulesVersion3` inject that.
Nor does anything check the changes that the first execution records before rules version 4 (`TestKnownBugLiveChangesOfRulesVersion3AreUnchecked`). A comparison with a peer was not tried.

**Cost.** Such ops are executed twice, and the state is loaded twice per checkpoint interval, and once more per stream.
