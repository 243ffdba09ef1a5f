# K13: a fork did not replace a missed fork with a later wall clock

**Found by** reading (journal 2135).

**Symptom.** The fork number is the Unix time. If the initiator had missed a fork and its clock was before that fork's number, the new history
counted as the earlier one. Gateways, clients and consumers that had seen the missed fork refused it, and a returning replica of that fork
fenced it.

**Cause.** Only the parent's number and the wall clock bounded the new number.

**Fix.** It now exceeds every related history that is known anywhere: the initiator's successor and contacts, each replica's record of its last
history on that machine, the history of each gateway, and `recovered-CLUSTER_ID`, which the command writes beside the cluster file. A known
successor also pauses the sales, and makes `--trust-disk` refuse, since the command may be a mere repetition. With
`--abandon-inherited-log` it forks the replaced history, even one that serves.

**Remains.** If none of these knows the missed fork, only the clocks order the two: nothing else has passed between them.
`TestKnownBugForkDoesNotReplaceAnUnknownForkWithALaterWallClock` shows it. The highest clock among the founders was not used, because it
makes a fast clock at the earlier fork more likely to matter.

**Tests.** `TestForkReplacesEveryKnownHistoryDespiteASlowWallClock`, `TestForcedQuorumReplacesTheForkOfTheOperatorsRecord`.

**Cost.** One more file on the operator's machine.
