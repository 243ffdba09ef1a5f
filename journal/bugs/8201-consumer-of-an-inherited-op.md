# 8201: A consumer of an inherited op failed, and got its changes again (K11; partly open)

**Found by** the check of entry 2135. [6222](6222-offsets-of-inherited-ops.md) has the options that change the offset.

**Symptom.** After a forced quorum without any loss, a running consumer failed, and its last changes came again at the offset that the error named.

**Cause.** The fork cannot know whether a lost view had other ops with the numbers that it has inherited. The consumer can, but kept nothing to compare.

**Fix.** A subscription keeps the checksums of its last 8,192 blocks, which cover the op's timestamp and each change. At a fork it reads the same ops there.
If all are equal it follows, and delivers an empty batch with the new offset. Otherwise its error names the first op that differs. That covers
`tail --follow` and the sink, but not the HTTP streams ([8802](8802-outage-ended-the-comparing-subscription.md)). The offsets and the stream are unchanged.

The sink gives the rows of those ops the fork's history in the transaction that passes the fork. With the parent's, the next fork would have moved them to `abandoned_changes`.
The consumer of `test/promises` relabels them too, so the later reads of the fork must have exactly those changes.

**Remains.** A consumer that has only a saved offset, or whose subscription began after the first inherited op (`TestKnownBugOffsetOfAnInheritedOpIsRefused`).
A feed that waits for a synced commit was not built: a standby counts for no majority, so promotions would keep the bug.

**Attempt.** The commit "Try offsets that name their timestamp and their fork" appended the op's timestamp, the history's parent and the op of its fork to the offset of each change.
That test then passed 34 forks without the bug, and a saved offset of a sibling fork ([7107](7107-consumer-of-a-sibling-fork.md)) got its offset to resume at. The next commit reverts it:

- An append no longer returned the offset at which its event is read, because its reply has no such fields. `TestEventLogSurvivesFailoversAndARestart` failed.
- Version 0.5 refuses such an offset as malformed, so a consumer could not resume at a node that is not upgraded yet.

Neither shows that no fix exists. The reply could carry the fields, and the new form could wait for rules version 5. Two views can also give one op the same timestamp.

**Tests.** `TestSubscriptionFollowsAForkThatHasInheritedItsChanges`, `TestErrorAfterAForkNamesTheFirstOpThatMayDiffer`, `TestRunningSinkFollowsAForkFromAnInheritedOp`.

**Cost.** Up to 400 KiB per subscription. A change in such an op has another offset when it is read again.
