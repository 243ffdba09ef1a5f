# 8101: `tail --lost` omitted an unrecorded promotion (rest of 7803)

**Found by** a model-run test of journal 7105.

**Symptom.** West was promoted and lost its disks. East was promoted, and refilled west. Without the operator's record the list was empty, with exit code 0.

**Cause.** A refilled standby looked like one that had followed the fork, and only the record named the abandoned histories.

**Fix.** The `ForkRecord` has the abandoned forks ([8100](8100-forks-that-did-not-know-each-other.md)), and for each fork the members that were
silent or had lost their logs. Each disk stores the first history whose log it has brought into a fork. The list fails if most of a region was
unknown at a fork and has shown no log from before it since.

**Tests.** `TestLostListFailsForAPromotionThatOnlyTheForkHasRecorded`, `TestLostListFailsUnlessASilentRegionReturnsWithItsLogs`, and on real
processes `TestLostListFailsAfterAnUnrecordedPromotionHasLostItsDisks`.

**Cost.** Exit code 1 also if such a region was never promoted.

## A refill before the fork

East may refill west *before* its own fork, if it has never heard of the promotion. Every disk, file and later message is then equal to those of a run in which west was only cut off and lost its disks.
This entry concluded that no fix exists. [8700](../checks/8700-check-of-the-later-arguments.md) refuted that: the command can fail in both runs.

**Fix.** An empty learner stores `RefilledID` if its history has had an earlier disk of it, which a generation or the founders show. The list fails if most replicas of a region have that mark, are unknown to the
fork, silent or removed. `--no-unrecorded-promotion` is the operator's statement that lifts the rule. The first disk of a standby has no mark, so a plain promotion needs no flag.

**Not built.** 8700 would exempt disks that are replaced one at a time. That needs a witness among the peers and a bit of the link protocol, or later replacements would erase the fact.

**Tests.** `TestOnlyTheSecondDiskOfALearnerRecordsARefill`, `TestSecondDiskOfADemotedFounderRecordsARefill`, `TestLostListFailsIfMostOfARegionMayHaveLostEarlierDisks`,
`TestLostListFailsForTheRemovedReplicasOfOneOfSeveralRegions`, and on real processes `TestLostListFailsAfterARefillOfAnUnrecordedPromotion`. The promise check replaces standby disks and keeps its record, so it passes the flag.

**Cost.** 16 bytes of metadata, which 0.5 ignores. The flag is needed once most disks or members of a region have been replaced, however far apart.

**Remains.** Disks that are rolled back to copies from before the promotion look like rebooted ones, and 0.5 records no refill. `TestKnownBugLostListOmitsAPromotionWhoseDisksWereRolledBack` shows the first.
Failing after every reboot of a standby region would cover it, and was not tried.
