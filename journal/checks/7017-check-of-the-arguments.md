# 7017: Check of the arguments that no fix exists

A model that wrote none of the code or the entries read them at c38516e9, with their tests. It built none of the fixes below. An argument
is *refuted* if a fix exists that costs only speed, availability, a refusal, a format or compatibility with 0.5. That does not say that the fix is worth its cost.
A failed attempt is taken from its entry, and was not run again. Rows that only cause an outage or a delay are omitted unless they have an argument.

| Test | Entry | Verdict | Reason, or the overlooked fix |
| --- | --- | --- | --- |
| `NewProcessWritesToAReplacedRegion`, `NewProcessReadsTheFeedOfAReplacedRegion` | 7103 | refuted | The entry names the fix, a lease from the standbys that a promotion awaits, and rejects it only for availability, which a command that detaches lost standbys or a witness at a third site would limit; the row's forced quorums are covered only by 2081. |
| `ForkDoesNotReplaceAnUnknownForkWithALaterWallClock` | 7101 | refuted | No rule can order the two IDs, which is all that the test checks, but the row's loss is avoidable: each fork records the forks that it knew, and two that did not know each other stop until the operator selects one, instead of discarding the history that the operator has kept. |
| `RehearsalAtTheOnlyAddressCapturesAnUnpinnedCaller` | 7010 | neither | Acknowledged events are lost, and neither a pin by default in `AppendWithKey`, which costs only a new client after a restore, nor a flag of `restore` that marks a rehearsal was tried. |
| `MachineRestoredWithItsMemoryForgetsAnOp` | 507, 2081 | sound | Any rule that tolerates a failure sees the same inputs in both runs; a hypervisor's VM generation ID, which the entries omit, would help only where the guest can read it. |
| `StateOutsideTheStoreIsLostWithoutAnError` | 7410 | refuted | The second machine need not run, since `StateMachine` already forbids such a field, and the attempt lacked only the remedy of 7405: refuse each field that can hold no array unless a tag declares it derived, which leaves only package variables and closures. |
| `AbandonedWriteWithoutAFenceAppliesAfterALaterOne` | 7406 | refuted | The argument holds for arbitrary writes, but not for its example and the test: a release that overtakes its hold can leave a record, so that the hold gets `reservation_ended`, as it already does after a cancellation (checked by a run). |
| `RejectedCallAppliesAtItsRedelivery`, a chain | 7401 | refuted | The chain has an operation ID, so its rejection can be recorded too, and a waiting buyer sends a new `attempt`, as after an ended hold; the cost is a record per rejected purchase. |
| The same, without an operation ID | 7401 | failed attempt | The attempt ended the bug, and failed because `Confirm` takes no ID; the argument adds nothing, since an ID for the second confirmation is the cost that the same entry accepts. |
| The same, after `release --expired` or a reopened show | 7401 | neither | The entry names the fix, a final rejection, after which the rest of an order needs a new operation ID. |
| The same, after an hour; `RetryAfterTheKeyWindowAppliesAgain`, `HoldAppliesAgainAnHourAfterItsRelease` | 7401, 7406 | refuted | The counting argument holds only for undated requests: a required time of the first delivery, in a field beside the ID, lets the cluster refuse what is older than its records, and does not affect old UUIDv7s; it breaks every caller that sends none, and was not attempted. |
| `RepeatedAppendWithoutAKeyIsDuplicated` | 7406 | sound | The two requests are equal, and a required key would help only a caller that stores it, which can use `AppendWithKey` now. |
| `LaterDeletionsEvictTheLabelsOfARedelivery` | 7406 | sound | The labels are unbounded, and the answer is already a true refusal. |
| `OffsetOfAnInheritedOpIsRefused` | 6222, 7108 | neither | Both entries name fixes and build none: a view or a checksum in the offset, or a feed that serves an op only once a majority has synced its commit. |
| `SavedOffsetOfASiblingForkGetsNoOffsetToResumeAt` | 7107 | neither | The error is true, but the entry assumes the present format, and an offset could name its history's parent and first op. |
| `ClockFaultShortensTimeouts`, `SlowWallClocksAfterAPauseProlongTimeouts` | 7412 | sound | Each fault equals a run that needs the opposite time, and the reboot also has a failed attempt; the test's jump leaves the wall clocks unchanged and could suspend the holds, but a jump of a Linux clock source moves both and equals a plain pause. |
| `UnloggedReadServesDamagedState` | 7413 | failed attempt | The attempt compared reads at different ops, so it says nothing against the design that the entry names, two replicas at one op. |
| `ReplayBeforeAGapIsUnchecked` | 7413 | failed attempt | Withholding made confirmed changes unreadable; a comparison with a peer's replay, or with a second local one, was not tried. |
| `CheckpointMissesDamageOfAnUnwrittenChunk` | 7413 | neither | Hashing the unwritten chunks against their stored hashes is exactly what the test lacks, and was not tried. |
| `ArraysExchangeTheirIDsAfterTheFourthRelease` | 7405 | refuted | Refusing both is an upgrade step, not a permanent refusal: a checkpoint without names and with two equal arrays opens only once the program or the operator has confirmed the name of each ID, as with the tag of the same entry. |
| `SearchInAnotherGroupRepeatsAHoldOfRulesVersion4` | 7407, 6409 | refuted | The two states are equal, but a refusal that says "look the reservation up" is true after both logs, and the upgrade guide already asks that of retries from 0.2 and 0.3; the first version of 6409 failed only by answering with a conflict. |
| `ListThroughANodeOfTheFourthReleaseRepeatsASeat` | 7414 | sound | Only released code answers, with its documented live list. |
| `NoMajorityChecksTheChangesOfRulesVersion3` | 7414 | refuted | Only the feed of the first upgraded replica would wait for a second one's digest of the changes, not the cluster; and the test shows a replay, which `findDeliverableOp` leaves unchecked after the upgrade too, so the argument and the row omit that case. |
| `MissingOpsAreNoProblemDuringAnUpgrade` | 7414 | refuted | The claim about the code is false: the status of 0.4 (c11c07fd) has `archive_ranges`, `oldest_replayable_op` and the feed's `oldest_op`, so `checkMissingRanges` can report a problem if those exclude the ops too, with a flag to continue the upgrade. |
| `ChangeOfRulesVersion3LacksItsOperationID` | 7414 | sound | Nothing has the ID once the op is recycled, and the attempt for the other ops gave one offset two contents. |
| `ReusedOperationIDWithAnEqualHashIsAlreadyApplied` | 7404 | failed attempt | The attempt worked and cost only capacity, which a larger table restores, as for the customer's hash in the same entry; so its reason is weak. |
| `AlreadyAppliedIsAnErrorInGo` | 7411 | refuted | The quotations are right, but they show only that a 0.5 program breaks, and renamed methods would break it at compile time instead of paying twice; the present answer is true, so this is an inconsistency and no wrong answer. |
| `HalfCloseAbortsAnImport` | 7409 | sound | Behind a proxy a close equals a half-close, two attempts failed, and the 503 is true. |
| `IntactMajorityWaitsForTheRecoveryOfAThirdVoter` | 7500 | sound | It holds under the assumption of 5200, but the guarantees count an old process as bad once its replica "was started elsewhere", which makes B1 a second bad disk in run 2; that sentence must say "has recovered elsewhere". |
| `RevokedNodeKeyPosesAsAServerToHTTPCallers` | 833, 6513 | neither | No code was tried for callers that trust the authority: `renew --revoke-old` could replace it, or short-lived node certificates could bound the time. |
| `ReplicaWithoutAnAdminPathAcceptsARevokedToken` | 7003 | failed attempt | The lease stopped the cluster and proved nothing; revocations over the peer links or in the log were not tried, nor anything for the gateway that reaches only such a replica. |
| `NodeRevertedToTheFourthReleaseAcceptsARevokedToken` | 7008 | failed attempt | The only file that 0.4 reads must not be writable by the node. |
| `PanicOfAnEventIsNotConfinedToItsRequest` | 7600 | failed attempt | Commit 91079f3c has the attempt, whose shortened logs replayed to wrong results. |
| `SalvageOfAFullDiskEndsWithItsProcess` | 7507 | neither | The start voids the only copies of acknowledged ops, and hard links to those segments, as in 7501, were not tried. |
