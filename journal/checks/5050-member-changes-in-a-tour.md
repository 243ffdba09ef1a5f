# 5050: Changing the members and the gateways in a tour

**Problem.** The target is no failed request and no stall above 150 ms, while a tour of 300,000 requests/s grows from 3 to 5 voters, replaces its
primary, shrinks again, and doubles and halves its gateways. It had only runs by hand, of which one left 0.006% unacknowledged.

The workload actions now run `packlog member` itself and start registered gateways. `workloads/tour_members.json` has the whole schedule.

## Runs

Each row is one run of 60,000 clients on 32 vCPUs, with one disk for up to six replicas. No run had a violation, a lost session or an unknown outcome.
Steal is in CPU-seconds. Only the first three runs had the restore check.

| Added replicas use | Workload | Steal | Unacknowledged | Longest stall, ms | p99, ms | Longest promotion, s |
| --- | --- | --- | --- | --- | --- | --- |
| The 12 CPUs of the others | Whole | 417 | 917,057 | 661 | | 47 |
| | Whole | 165 | 93,566 | 944 | 5,660 | 32 |
| | Whole | 100 | 0 | 140 | 575 | 26 |
| | Members only | 160 | 0 | 177 | 3,530 | 36 |
| | Whole, at 200,000 requests/s | 4 | 0 | 654 | 1,720 | 3.0 |
| | Gateways only | 6 | 0 | 32 | 72 | |
| **Every CPU, as released** | **Whole** | 5 | 0 | 134 | 215 | 2.3 |
| | Members only | 2 | 0 | 80 | 119 | 3.1 |
| | Whole, on tmpfs | 1 | 0 | 132 | 145 | 2.9 |

The last four rows meet the criteria, but **the released form had only one whole run on a disk**. The first four ended their changes after the load.
The steal differs too much to say what the placement gains by itself. The stall of 654 ms came during the replacement of the primary, and was not traced.

Two runs with 8,000 clients on 24 cores of a busy machine had stalls of 101 and 298 ms, and 0 and 279,685 unacknowledged requests.

## Why requests fail

No request was lost, and no client gave one up. Where the progress lines were kept, they show requests that the generator dropped unsent, after 5 s in a
client's queue. The drops came with an overload of the one machine, not at the instants of the changes: one run had them before its first change.
With six replicas and other work, the disk wrote up to 1.4 GB/s and `sync` was the longest stage. The earlier 0.006% was not reproduced.
The same cause is likely, but not shown. Separate machines were not tried.

In such an overload a third of the readers' reads expired. Each expiry costs a connection for a second, so the generator's pool recovers late.

## The 13 scenarios from other systems

Those marked new are in `internal/simulator`, the two with processes in `test/operations`, and the others in package `vsr`.

| Scenario | Test |
| --- | --- |
| Successive primaries propose different changes | `TestSuccessivePrimariesProposeDifferentChanges` |
| An isolated primary removes peers | `TestIsolatedPrimaryCannotReplaceItsPeers` |
| Three of five are killed, and a fourth is removed | `TestMinorityCannotShrinkTheVoters` |
| Execution lags two changes behind | New: `TestVoterWhoseExecutionLagsTwoChangesVotesInTheLatestEpoch` |
| The primary dies before a learner hears of its promotion | `TestPrimaryDiesBeforeTheLearnerHearsOfItsPromotion` |
| One survivor knows the commit, and another has the longer log | `TestOneSurvivorKnowsTheCommitAndAnotherHasTheLongerLog` |
| A restart just after a removal | `TestRemovedReplicaStaysRemovedAfterARestart` |
| Promote, transfer a checkpoint, upgrade | New: `TestVoterKeepsAPromotionThatPrecedesItsTransferredCheckpoint`. It restarts, since no later release exists. `TestMembersChangeOnlyAfterTheUpgrade` has the other order. |
| A learner's address changes | `TestVotersGrowAndShrinkUnderLoad` |
| A removed member returns after a checkpoint | New: `TestRemovedVoterThatReturnsAfterACheckpointHasNoEffect` |
| The primary is removed | `TestVotersGrowAndShrinkUnderLoad` |
| Shrink while a zone is down | `TestUnsafeChangesAreRefused` |
| A fault at each step; both old backups miss the growth | `TestFaultAtEachMessageOfAChange`, `TestOldDisksOfBothFirstBackupsDoNotReviveTheFirstEpoch` |

## Simulator

It drew learners, member changes and promotions, but its gateway lists were constant and no gateway drained. The `-gateways` seeds add both.
They model the effect of the announcements, and do not run them. 5,500 seeds passed; the first 4,000 had 97,000 registrations and 627 promotions.

| Seed of `ticketing-regions` | Cause | Fix |
| --- | --- | --- |
| 510001879 | A removed replica ran on in the history before a promotion. Empty voters counted it as a dissenting peer and joined no history. Their old cluster files lacked the survivor, so it could not force a quorum. | An empty disk ignores a non-member whose history is replaced. |
| 520005930 | A new epoch made a resumed old process repeat its verification. It superseded its replacement, which rightly deleted its watermark. | The simulator stops that process, as after every other loss of its verification. |
