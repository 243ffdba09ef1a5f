# 7019: Check of the changed tests

## A test that failed now and then

`TestTrustStateLetsABareMajorityPassACorruptRecord` corrupts an op and expects an outage. The primary requests checkpoints by the time since the first events. In the failed
run one had been confirmed at op 29, after the corrupt op 21, so the lagging replica rightly fetched it. The test now repeats its setup until the survivor has no such checkpoint. Its assertions are unchanged.

## The independent reading

Its findings are corrected: two deleted tests are restored, six tests assert their own case again, and the stalled disk has a test.

Experiments ran at b5129af5 and 1674cb88. Everything else is from reading.

### Less strict without need

| Test | What was lost | Smallest change | Evidence |
| --- | --- | --- | --- |
| `TestCorruptCheckpointIsDiscardedWithoutSpaceForTheSalvageFile` | 7d74cc72 deleted it without a reason. Journal 1560 still names it. | Restore it from e1fbb5bf. | It passes unchanged. Without the retry in `DiscardCheckpoint` it fails, and all other tests of `internal/storage` pass. |
| `TestStatusReportsChangedLimitsAsAProblem` | 05183b23 replaced the content of `changed_limits_test.go`. Journal 672 still names it. | Restore it from e1fbb5bf. | It passes unchanged. Without the error at `config/reload.go:87`, the tests of `config` and `server` pass. No test has its text. |
| `requestFork` in `vsr/fork_search_test.go` | `expectLossFlag(node, true)` cannot fail, since every fork without `ExcludesOldDisks` has that flag. | Add `ExcludesOldDisks: true` to its second `ForceQuorum`. | The three searches pass with it. |
| `TestForcedQuorumWithAnEmptyDiskPausesTheSales`, `TestForcedQuorumReplacesTheForkOfTheOperatorsRecord`, `TestForcedQuorumOfNotifiedReplicasNeedsTheFlag` | The expected pause is now the default. No test on real processes shows a pause despite `--no-old-disk`. Unit tests do. | Pass `--no-old-disk` to their forks, but not in the shared helper `forceQuorum`. | They pass with it, as does `TestForcedQuorumWithoutMetadataPausesTheSalesOnce`. |
| `archive_lineage_test.go:56,62`, `archive_omissions_test.go:35`, `forked_archive_test.go:42,43` | `tail --archive` now always exits with 1 without an expected end, so that code no longer shows the refusal of discarded events. Only the last file checks the message. | Add `expectAnyOpFlag`. | They pass with it. |

### Less strict or changed, with need

| Test | Change of the product | Replacement |
| --- | --- | --- |
| `TestAbandonedHoldsDoNotFillTheTickets` | A fourth record (7404) | As strict: the bound and the table grow by the same third. |
| `TestLookupsOfWritesRepayNoRateThatAReadHasBorrowed` | The former bound forbade the one borrowed read (6083) | It allows 5% above the rate instead of 50%, over 600 s instead of 30 s, and also requires that reads resume. |
| Restricted clients, `verifyPausedRequests` | Every such fork pauses the sales (7100) | Stricter than e1fbb5bf. Exempt requests must follow a fork and have no effect. |
| `--no-old-disk` of `recover` in `trust_intact_disks` and `TestTrustDiskEndsBlockedRecovery` | 7100 | As strict. |
| `--since-history`, `--no-old-disk` of `tail --lost` | 7105, 7802 | The list is still compared exactly. `trust_old_disks` passes the latter flag too, although it has old disks, so it does not check the default. |
| Two repetitions in `repeated_promotion_test.go`, `TestPromotionCanBeRepeatedDuringItsElection` | 7102 | As strict. The former inputs and the exit code 0 have new tests. |
| `TestPromotionOutranksAnInterruptedOneWithALaterWallClock` | The command draws the ID (7101) | Stricter: it requires a successor. |
| `TestFailingArchiveLeavesAReportedGapInsteadOfAFullDisk` | That behavior is now an option (7301) | The default has `TestFullDiskRecyclesNoUnarchivedOp`. |
| Successful archive reads with `--expect-through=1` | The flag is required | It equals the former default. |
| `TestRestoredHistoryNeedsNoArchivedCheckpoint` | A warning (9990a77b) | The events are still compared exactly. |
| `replaceUnverifiedNode`, `TestReplyFromBeforeThePrimaryRestartedDoesNotCount` | Reservations prevent their setup except beside 0.5 (7502) | Same assertions. `reservation_test.go` has the default. |
| `uncompared_log_test.go`, `TestLogThatTheViewStartsDoNotCover...` | The replica keeps its files and rejoins (7501) | All five cases remain, and the kept files are opened. The operator no longer erases such a disk. |
| Operator that empties a refused disk | 7203, with a test and a row | Only a faulty disk with that reason. It does not check that the refusal is justified, which `lost_metadata_test.go` does. |
| Epoch, generation and ticketing models; oracles for each history | Each follows a documented rule | No check is relaxed for the existing applications. |
| `guarantees.md` | | Three statements and the one on growth are stronger. The exception for `archive_retention` corrects the text to existing behavior. |

### Deleted known-bug tests

Each has a regression test of its case. Each remaining known-bug test has a row. These need a remark.

| Bug | Remark |
| --- | --- |
| Two bad disks of five | The former script still loses the op, but also in a cluster that never grew, so it was wrong as 7205 says. The corrected script passes without the recovery rule. `TestRecoveryDuringTheGrowthToFiveNeedsEveryVoter` fails without it. |
| K23 | The test uses a limit of 2,000 bytes instead of 1 GiB, on the same code. Both remainders have tests and rows since 1af23abd. |
| K26, K27, K30 | Fixed by default. The remainders of K27 and K30 have tests and rows. The case above 256 MiB on a full disk has only the row. |
| Crash trace | Both tests crash a real process. The remainder, a stalled disk as standard error, has a row but **no expected-to-fail test** (7603). |
| Second whole release; removal of an outer store | The former calls are still refused. They need `attempt` and `--keep-subdirectories`, for the reasons in 7408 and 7308. |
| Keys of many credentials | The test sets `IsRaisable`, as every node does. |

### The three earlier findings

| Test | Verdict |
| --- | --- |
| `TestPeerListenerRefusesEveryLinkOfARevokedReplica` | Strict again. It fails if gateway links skip the check. It dials two of the four kinds, and the others share the code of the control link. |
| "a second fork ahead" | Strict again, with the same 12 ops. |
| `trust_old_disks` | Strict again as far as the pause allows. Restricted clients run throughout, and send only holds and forbidden refunds around the fork. |

### Not read

Most new tests that replace none, most of the new simulator files, and most product code. `test/promises` and the simulator were not run.
