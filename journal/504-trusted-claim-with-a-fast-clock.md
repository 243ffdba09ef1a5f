# 504: A trusted process with a fast clock outranked its replacement

**Found by** a model-run test of recovery, which showed what [entry 252](252-claim-of-a-trusted-process.md) had left. A replica heard its
peers but could not send, was trusted, hung and was replaced. It resumed beside a lagging peer, and a seat was sold twice.

**Cause.** Before the trust it had claimed a generation by its wall clock, and the trust verified that claim.

**Fix.** A trusted process drops a claim that no peer has recorded, and counts from its last verified or recorded generation.
The metadata has 8 more bytes for that, which earlier releases ignore.

**Cost.** If an absent peer did record the claim, the replica recovers again when that peer returns.

**Test.** `TestTrustDropsAClaimThatNoPeerHasRecorded` lost a committed op before. The case passes on real processes.

**Open.** With more than three replicas, one peer can record the claim and be down while the replacement recovers. The claim
cannot be dropped, because that peer would fence the trusted process.
`TestKnownBugTrustedClaimThatOnePeerRecordedOutranksTheReplacement` shows it. The claim is dropped 1 s after the command, because
dropping it at once ended the trust in simulator seeds whose peers had yet to report it. A process that hangs within that second keeps it.
