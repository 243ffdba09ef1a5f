# The simulator: design, speed, and whether its checks can fail

The consensus and replica code had only scripted tests, and the old-disk rule's model omits checkpoints, corruption
and partial catch-up. `docs/internals/simulator.md` describes the result; 096 lists what it found.

## Decisions

**What "synced" means.** Asking the replica would trust the code under test. After each log or checkpoint stage the
simulator takes the log's head from storage, walks the checksum chain, and searches each new prepare's bytes in the
part of the in-memory files that survives any power loss. That needs no knowledge of the file format. P1 is then an
invariant after every such stage and every verification, not only at an acknowledgement, so a lost op fails at the
moment of the loss. A disk with an unrepaired fault counts as a holder.

**Two references.** Predicting `table_full` and `busy` would copy the session table. So one production executor that
never restarts supplies the statuses, every replica's result packs must equal its bytes, and a short history checks
those statuses against P2 and P4 and all results against `internal/model`.

**Determinism.** Storage drew its directory secret from `crypto/rand` on the grounds that no decision depends on it.
One does: a torn record is intact if its lost bytes happen to equal the old ones. `storage.Options.Secret` fixes it.

## Speed

CPU time per seed on a shared 32-core machine, 12 threads; noisy.

| Version | Per seed |
| --- | --- |
| State stores in anonymous mappings, as in production | 220 ms, half of it in `mmap`, `munmap` and `madvise` (about 20 arrays for each of some 30 starts) |
| `statestore.Options.UseHeap`, with smaller tables | 86 ms; not measured separately |
| The same with the final fault mix, on a quieter machine | about 50 ms |

Zeroing memory, mostly those arrays, takes a fifth of the rest. Reusing stores would remove it, but a restart would no longer start
from fresh memory.

## Planted bugs

Each was compiled in with `go test -overlay` and never committed. "Seeds" is the share of the first 1,000 seeds that
fail; a run stops after 20 failures.

| Bug | Seeds | First check to fail | Scripted tests that fail too |
| --- | --- | --- | --- |
| Acknowledge before the sync (in `vsr`) | all | Op reported as durable before it is synced | `TestCommitNeedsAStrictMajorityOfSyncs` |
| The same in storage: `Write` for `WriteDurably` | all | The log includes bytes that are not synced | Most storage tests |
| Commit on half of 4 (or 6) replicas | 34% | Executed op on too few replicas | `TestEvenSplitCommitsNothing` |
| Off-by-one in result splitting, after a batch of 8 events | 59% | Results differ from the model | `TestRepliesDoNotDependOnPackAndPrepareLimits` |
| Sessions left out of the checkpoint | 88% | Results or state hash differ after a restart | `TestHalfReplicatedPrepareSurvivesWholeOrNotAtAll` |
| Longest log wins, in every comparison | 2% | Executed op on too few replicas | `TestViewChangePrefersTheLaterLogViewToTheLongerLog` |
| Longest log wins, only in the new primary's decision | 0 (seed 1,138) | The same | `TestNewPrimaryWithALongerLogOfAnOlderViewWaitsForRepair`, written for it |
| An old disk votes at once | 26% | Verified in a view below one that it joined | None in `vsr`, `replica` or `storage` |
| A linked chain crosses a batch | 71% | Results differ from the model | `TestLinkedChainNeverCrossesABatch` |

Further mutants, to measure the reach into rare races. "Before" is the first simulator, with uniform faults and only
the end-to-end checks, on 600 seeds.

| Mutant | Before | Now | Scripted test |
| --- | --- | --- | --- |
| Verified before the log has caught up | 26% | 30% | |
| A restarted primary resumes its view | 4% | 3% | |
| No sync of what a restart reads | | 4% | `TestCrashAtEveryCall` |
| Prepares are logged before their view is on disk | | 5% | |
| The watermark ignores the view | 0 | 1.1% | `TestViewAndLogMustEachReachTheWatermark` |
| The primary answers a recovery before it has synced | 0 | 0.6% | `TestPrimarySyncsWhatItSentBeforeItAnswersARecovery` |
| Recovery without the primary's reply | 0 | 0.5% | `TestRecoveryNeedsThePrimaryAmongTheVerifiedReplies` |
| Replies count without nonce and incarnation | 0 | 0.1% | `TestDoViewChangeOfAnotherIncarnationDoesNotCount` |
| An op of an older view commits by itself | 0 | 0 (one in 1,500 of an earlier fault mix) | `TestOpOfAnOlderViewCommitsOnlyBehindAnOpOfTheCurrentView` |
| The watermark is compared as one tuple | 0 | 0 | `TestViewAndLogMustEachReachTheWatermark` |

The wrong guess was that harsh uniform faults reach these races. They do not, because repair is eager: a replica
fetches the latest log that it sees while it waits, which hides a wrong rule unless prepares are withheld at that
moment. Three changes, in order:

1. Faults that withhold prepares, diverge a primary, delay a link and stall a lane, and seeds that use only view change
   or only recovery faults. Truncations rose from 0.27 to 0.70 per seed; two of the six surviving mutants that were
   run again failed once in 1,500 seeds.
2. Checks at the moment of verification (`oracle_restart.go`). They caught the watermark that ignores the view.
   A diverged primary also needs prepares that no gateway resends, or the next view's log is never the shorter one.
3. One fault that builds a forgotten acknowledgement. It caught the three recovery mutants.

The last two rows show the limit: some rules are guarded by scripted tests alone.
