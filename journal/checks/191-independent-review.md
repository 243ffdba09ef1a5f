# 191: An independent check of the fixes for wrong answers and outages

The checker wrote none of the fixes. "Both" means that the steps were typed against three real replicas of 2d8a5a7 and of this
build. Otherwise the release's result is from the named entry or from the first report of the fault, and the present one is
that of the test, which was run again. Most tests use commands that the release lacks, so that they fail on its behavior
was judged from their assertions.

## Items

| Item | Test | Release | Now | Steps |
| --- | --- | --- | --- | --- |
| Transfer from nothing; two of pool ticket 0 | `TestTransferOfNothingIsRejected`, `TestPoolTransfersIntoOneReservationAreRenumbered` | `repeated`; conflict | Rejected; ticket 1 | Both |
| Another customer's hold | `TestOtherCustomerCannotUseAReservation` | `repeated` | `customer_mismatch` | Both |
| Second payment | `TestSecondPaymentIsRejected` | `repeated` | `already_confirmed` | Both |
| Hold 5, then 3 | `TestSmallerHoldIsNotARetry` | `repeated` | `reservation_conflict` | Both |
| Settings of an existing show | `TestImportAppliesSettingsToAnExistingShow` | Ignored | Applied, or `show_conflict` | Both |
| Loop over sections | `TestExclusiveLineTakesSeatsInOneSection` | 4 seats | Rejected, with the flag only | Now |
| Redelivery after a refund | `TestRedeliveredOrderTakesNoSeatsAfterARestart` | Held again | `reservation_ended` | Both |
| Half-expired order | `TestExpiredLineStaysUntilItIsReleased` | Half sold after an hour | Sold only after `release --expired` | Both, without the hour |
| No customer ID | `TestReservationWithoutCustomerHasItsOwnLimit` | Third buyer refused | Served | Both |
| Import into an open sale | `TestBlockedSeatsAreNeverFreeInAnOpenSale` | 104 blocked seats held | 0 | Both |
| End of a row; repeated field; quoted key | `TestBadInputIsNamed`, `TestQuotedAndBareKeysAreOneKey` | A-12 and B-1; seat 8; two keys | Rejected; 400; one key | Both |
| Unmounted volumes | `TestClusterWithoutItsVolumesStartsNoSecondHistory` | Healthy and empty | Waits | Both |
| Offsets and archives of another history | `TestOffsetsAndArchivesOfOneHistoryAreNotAcceptedByAnother` | Accepted | Refused, except for the released client | Now |
| tmpfs | `TestDataDirectoryOnTmpfsIsRefusedUnlessAllowed` | Starts | Refused | Both |
| Resumed old process; divergence | `TestResumedOldProcessOfAMovedReplicaDoesNotVote`, `TestReplicaWithAConflictingCommittedLogStops` | Entry 166 | Fenced; exits | Test |
| Restores to different ops | `TestReplicasRestoredToDifferentOpsFormNoCluster` | Entry 165 | Unavailable | Now |
| FUSE | `TestAppendSyncsExplicitlyOnUnlistedFileSystem` | Entry 170 | Synced | Test |
| Last op; paused sales | `TestRestoreHasTheLastSaleOfAnIdleClusterAndNamesThePausedSales` | Op 11 of 32 | Op 43 of 43 | Both |
| `archive_directory`, links, `--to-time`, deleted log | `backup/omission_test.go`, `TestVerifyFindsEveryDeletedFile` | Ignored, skipped, exit 0, `intact` | Read, followed, exit 1, `CORRUPT` | Both |
| Stopped consumer; lag | `TestStoppedConsumerGetsItsChangesFromTheArchive`, `TestStoppedConsumerIsReportedBeforeAndAfterItsOffsetIsLost` | Lost | Served; reported | Test |
| Snapshot offset; `FlushChanges` | `TestOffsetInsideASnapshotSurvivesItsTextAndIsRefused`, `TestFailedSyncFailsEveryLaterFlush` | By reading | Refused; an error | Test |
| Clocks a year ahead; a slow clock | `TestStepOfAllClocksDoesNotMoveLoggedTime`, `TestRestartWithASlowClockInABareMajorityShortensNothing` | Entry 186 | No effect | Test |
| Jumps in seat numbers, also `A2`, `A21` | `TestAdjacencyFollowsSeatNumbers` | Adjacent | An aisle | Both |
| `1-10`, `1,2,3`, `1 to 10`, `1;2` | `TestDoubtfulLabelsNeedTheLiteralOption` | One seat | Refused | Both |
| `--column`, headers, control characters | `TestHeaderErrorsNameTheCause`, `TestTablesEscapeControlCharacters` | Exit 0, no hint, printed | Refused, a hint, escaped | Both |
| Firewall; old address; IPv6 | `TestServiceSurvivesAnIdlePeriodBehindAFirewall`, `TestLinksToAnOldAddressClose`, `TestIPv6AddressesWithAnIPv4WildcardListenHost` | Entry 187 | Serves | Test |
| Gateways cut from each primary | `TestGatewayServesWhileItIsCutFromEachSuccessivePrimary` | Entry 188 | Serves | Test |
| Recreated pod | `TestBareMajorityResumesAfterEachContainerIsRecreated` | Unavailable | Serves | Both |
| Closed standard error | `TestFailoverNeedsNoReaderOfStandardError` | Replicas die | Serves | Both |
| Retention | `TestRetentionFitsTheDisk`, `TestLowerRetentionFreesSpaceOnAnIdleCluster` | Disks fill | Fits | Test |
| Unavailable archive; direct I/O | `TestStatusReportsAFailingArchive`, `TestRefusedDirectTransferUsesThePageCache` | No start | Serves, `degraded` | Both, the archive |
| Expensive requests | `TestLinkedCreationOfTheLargestSectionsIsCheap`, `FuzzRequestCost` | 8.8 GiB | Bounded | Test |
| `max_seat_count`; section ID 65535; deletion and raise | `TestClusterLimitsRejectWithoutEffect`, `TestHighestSectionIDExhaustsNothing`, `TestFullTableIsRelievedByADeletionOrARaise` | 3,000 of 1,024 seats; full at show 4; absent | Refused by name; 30 shows; work | Both |
| Key and session tables | `TestFullTablesRefuseNoConfirmAndNoAdministrator` | 503 | Served | Test |
| Health with a full table | `TestStatusReportsATableBeforeItRefusesWrites` | `healthy` | `degraded` | Both |
| Replay; DNS; alerts; `/healthz` | `TestHealthWaitsForTheReplayAfterARestartOfAllReplicas`, `TestClusterWorksWithSlowDNSAndAnUnusedFirstAddress`, `TestEveryAlertHasARunbookAndATest`, `TestLivenessCheckSucceedsWhileTheDataDirectoryLoads` | Entries 180, 182 | Right | Test |
| `monitor`; a missed revocation | `TestMonitorReadsNoCustomerData`, `TestStatusNamesTheNodesThatAcceptARevokedCredential` | No role; `healthy` | Refused; named | Both |
| Revoked node; `dev`; name constraints | `TestNoTokenIsSentToANodeWithARevokedCertificate`, `TestDevAnswersOnlyItsOwnUser`, `TestAuthorityIsValidOnlyForItsHosts` | Open | Closed | Test |
| `failure_timeout`; `RequestTimeout` | `TestFailureTimeoutAboveTwoSecondsIsHonored`, `TestRequestTimeoutIncludesTheWaitForASlot` | Exceeded | Kept | Test |
| Huge pages; cgroup | `TestHugePagesAboveTwoMiBAreDisabled`, `TestReplayRespectsTheAvailableMemory` | By reading | With substituted values | Test |

`BenchmarkWorstRequests`, alone on the machine, three iterations: 19.6 ms for linked growth, 19.3 for linked creation, and 3 to 11.4
for the others. The bound of 20 ms holds without a margin; entry 155 measured 4 ms for those two.

## Released clients

A program built from the released Go client sold over TCP and UDP and subscribed (oldest, resumed, snapshot), with a cluster
file and credentials from the released `init`, after an upgrade of a killed cluster and after a bootstrap. It reports new
statuses as rejections with a number. The released TypeScript client passed its 17 cluster tests on a bootstrapped cluster.

**One loss remains.** After a second bootstrap under the same cluster ID, the released Go client resumed an offset of the first
history and skipped 100 of 150 changes. Its offsets hold only the cluster ID, so the server sees the same request as from a
valid consumer. The runbook and the changelog now say to use a new cluster ID.

Stopping replicas 0, 1 and 2 in turn and starting 0 and 1 served on the release, and now waits for 2. That is the stated price
of the seal (entry 167), and `status` names the replica to start.

## Changed tests

| Change | Verdict |
| --- | --- |
| The time oracle was off after any step of all clocks | Too weak. It now stays on until op 1 or a new offset is stamped after such a step. |
| 0.5 s after a correction | Right for calendar time, which is rounded, but logged time had lost its bound of 5 ms. Restored. |
| A minority error of 17 minutes | Accepted: only in runs with steps of all clocks, which the release did not have. |
| Any error of a keyed submission was accepted | Now only a refusal, or an abort after 10 s. |
| Overlapping archive files | Accepted, but a file with fewer ops than its name passed too. Restored. |
| `TestOffsetsSurviveRestartsAndRecycling` | It would have hung instead of failing. Bounded. |
| Forwarding instead of the hand-over | Stricter: no view change and 2 s. One case runs 20 s instead of a minute, which now exceeds the simulator's limit of 2 million events. |
| `TestReplyFromBeforeThePrimaryRestartedDoesNotCount` | It passed with the rule removed, on the release too. It now fails then. |
| `checkArchive`, the slow-clock test, the promise model, the two connection-limit tests, `measure_test.go` | Stricter or equal |
| `TestLatePaymentFindsTheExpiredHold`, `TestClusterLimitsRejectWithoutEffect`, the unfinished claims, `AllowsStaleEnd`, the simulator's weight, section limit, bare majority and moves | They follow a new rule or keep the scenario's precondition. |
| The generation model | It checks more properties with fewer faults. That depth is lost. |

The stricter oracles passed 5,000 seeds. Applying a commit whose heartbeat overtook its prepare is safe: the state is from the primary of this view, and only a log that
ends in this view uses it.

## A hold that survives an outage

After a reboot of all machines, a gap of more than a minute does not count, so a hold of 15 minutes survives two hours.

| Rule | Worst case |
| --- | --- |
| Count the gap | Clocks that boot a year ahead end every paid cart, session and idempotency key, which cannot be undone. |
| Count it if the clocks agree, or are synchronized | One wrong time server makes both true. |
| Count up to a day | A hardware clock in local time is wrong by hours. |
| **Do not count it** | A seat stays held for the rest of its timeout, in time in which the cluster serves. |

The rule stays. No seat is sold twice and no reply is false when it is given. The guarantees now say that a caller's own clock
does not prove that a hold has ended.

## Leftovers

All three were real. The status page omitted a section whose lookup failed (`TestPageOmitsOnlySectionsThatDoNotExist`). A workload
kept the last of two equal keys and refused a byte order mark. `fill_delay = 5` was 5 ns; entry 161 had kept that for existing files,
but `init` never wrote such a value and no document offers it, so it is now refused.
