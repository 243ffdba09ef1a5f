# 7500: An intact majority waited for the recovery of one more voter (K3; partly open)

Found by a model-run test of the rule of [5200](../5200-recovered-before-verified.md).

**Effect.** After a power loss on three or four voters, one that was slow, too old to compare or diverged stopped the others. `status` advised a fork.

**Cause.** A recovery from all peers awaited the recoveries of a majority of the other voters.

**Fix.** Four voters await two peers, which intersect every majority. A replica that is too old to compare now finishes ([7501](7501-too-old-to-compare.md)),
as does one with a small disk ([7503](7503-own-checkpoint-did-not-fit.md)) or a congested link ([7504](7504-congested-links.md)). For a diverged, absent or failing
one, `status` advises an empty data directory if the known bad disks then stay a minority, and names a conflicting log.

**Model.** With one awaited peer, four voters have a violation: copies of two disks answer a third replica and stop, and its former process returns.
With two, that sequence passes in 2,930,851 states, and 11 random sequences of six or seven faults on three replicas in 235 million. That is no proof:
the exhaustive search `4,5,2` did not end within 15 minutes on four busy cores.

**Tests.** `TestGenerationModelNeedsTwoCurrentRepliersOfFourVoters`, `TestFourAndFiveVotersServeBeforeTheSlowestRecoveryAfterAPowerLoss`,
`recovery_advice_test.go`, `TestPowerLossBesideAReplicaThatIsTooOldToCompareNeedsNoOperator`.

**Cost.** None.

## Why no fix exists

This concerns three voters A, B and C, of which B receives no log. It uses the present assumptions: a process makes its predecessor a bad disk only once it has recovered.

1. In run 1 all three lose power, and B has an empty disk. Suppose that A and C commit an op X, although B never gets the log.
2. In run 2, the verified processes A0 and B1 are cut off, and C reboots. A1 starts on another machine from a copy of A0's disk, and B0 starts empty. A1, B0 and C
   have the inputs of run 1, so A1 and C commit X. B0 stops without having recovered, so B1 is still a good disk. Only A0 is bad.
3. A0 and B1 are now connected, and A1 and C are cut off. A0 and B1 have the inputs of a run in which C has merely failed, so they must serve. They lack X.

So no rule lets A and C serve before B has recovered. That includes the option that 5200 calls "not built": B0 may start from a copy of B1's disk, which has
every generation that A1 and C know. `TestOldProcessDoesNotVerifyAPeer` runs such a sequence with a seal.
