# 504: A trusted process with a fast clock outranked its replacement

**Found by** a model-run test of recovery, which showed what [entry 252](252-claim-of-a-trusted-process.md) had left. A replica heard its
peers but could not send, was trusted, hung and was replaced. It resumed beside a lagging peer, and a seat was sold twice.

**Cause.** Before the trust it had claimed a generation by its wall clock, and the trust verified that claim.

**Fix.** A trusted process drops a claim that no peer has recorded, and counts from its last verified or recorded generation.
The metadata has 8 more bytes for that, which earlier releases ignore.

**Cost.** If an absent peer did record the claim, the replica recovers again when that peer returns.

**Test.** `TestTrustDropsAClaimThatNoPeerHasRecorded` lost a committed op before. The case passes on real processes.

**Two further cases.** With more than three replicas, one peer could record the claim and be down while the replacement recovered. And the
claim was dropped only 1 s after the command, so a process that hung within that second kept it. [Entry 968](968-six-faults.md) fixes both.
`TestTrustedClaimThatOnePeerRecordedDoesNotOutrankTheReplacement` and `TestProcessThatPausesDirectlyAfterTheTrustDoesNotOutrankItsReplacement`
lost a committed op before. They were not run on real processes.
