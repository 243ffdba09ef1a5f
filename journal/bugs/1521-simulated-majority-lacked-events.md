# 1521: The simulator required progress from a majority that lacked events

**Found by** event log seed 1650121, in the phase in which only a majority runs.

**Cause.** The simulator was wrong. Corruption had destroyed ops 24 and 25 on one member, which was then verified with its checkpoint at op 25.
The other member was at op 11, and the stopped replica had the only copy of both ops. The lagging member waited for it, as
[1140](1140-catch-up-skipped-unarchived-events.md) requires, but the simulator counted every verified disk as intact.

**Fix.** If a member of the majority names such a replica in its status after 15 s, and the run has corrupted a disk, the operator heals the other
replicas. The timeout of 30 s is unchanged, and the same wait in a run without corruption still fails.

**Test.** `TestEventLogMajorityResumesOnceTheOperatorStartsTheAwaitedPeer`.
