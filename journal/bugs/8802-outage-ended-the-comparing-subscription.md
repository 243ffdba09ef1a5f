# 8802: An outage ended the subscription that could have followed a fork (partly open)

**Found by** a model-run test of the fix of 8201 on real processes.

**Symptom.** A forced quorum without any loss came 36 s after the outage began. The running sink exited, and listed 12 changes as lost that the cluster had.
An HTTP stream ended about a second into the outage of a majority, and its resumption was refused.

**Cause.** Only the subscription has the checksums of its last blocks. The sink replaced it after `--timeout`, and a node ends an HTTP stream that reaches only a minority.

**Fix.** The sink compares its stored rows with the fork ([8803](8803-sink-listed-inherited-changes-as-lost.md)). The commit "Read no rejoining replica, and keep the sink's subscription
through an outage" had kept the subscription instead. That passed the case, but not a restart of the sink, and the comparison replaces it.

**Remains.** An HTTP stream must end, so that its consumer tries a node on the side of the majority. That consumer then has only a saved offset
(`TestKnownBugOffsetOfAnInheritedOpIsRefused`). A subscription that began after the first inherited op has nothing to compare it with
(`TestKnownBugSubscriptionAfterTheFirstInheritedOpFailsAtAFork`). A checksum in the progress lines was not built.

**Test.** `TestSinkFollowsAForkAfterAnOutageThatExceedsItsTimeout`.
