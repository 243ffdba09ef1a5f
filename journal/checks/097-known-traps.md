# Known traps of replicated logs, and their tests

The traps come from Viewstamped Replication Revisited, papers on storage faults, Jepsen reports and TigerBeetle's
changelog (numbers with # are its pull requests and issues). "Seeds" is `TestFixedSeeds` in `internal/simulator`.

| Trap | Test, or why it cannot occur |
| --- | --- |
| State transfer truncates to the commit | `TestBackupKeepsItsLogUntilTheReplacementArrives` |
| Diskless recovery: a delayed `do_view_change` counts | `TestDoViewChangeOfAnotherIncarnationDoesNotCount`, `TestVoterThatLostItsVoteRecoversIntoTheViewThatItVotedFor` |
| Client table updated before the commit | Only execution changes it. `TestHalfReplicatedPrepareSurvivesWholeOrNotAtAll` retries discarded requests. |
| A restarted client reuses a request number | It opens a new session. `TestReusedSequenceDoesNotGetAnotherRequestsReply` |
| Corruption mistaken for a torn write | `TestCorruptSyncedRecordIsDamageNotATornTail`, `TestDamagedMajorityIsNotMistakenForAShortLog`; seeds. A corrupt last write does look torn, but then the disk misses its watermark or has none, and recovers. |
| A failed sync is retried | `TestFailedSyncIsNeverRetried`; seeds |
| The page cache is read as durable | `TestCrashAtEveryCall`; seeds (both fail without the sync, see 095) |
| Restart from an older copy | `TestViewAndLogMustEachReachTheWatermark`, `TestOldDiskDoesNotVoteUntilItHasCaughtUp`; seeds |
| The applied index is not atomic with the state | It is the head in the checkpoint's manifest. Seeds compare state hashes across crashes inside checkpoints. |
| Clients closed with requests in flight | `TestShutdownCompletesRequestsAndDeletesSession`, `TestInterruptedShutdownFailsPendingRequests`; seeds |
| #2739: one stopped replica raises latency | `TestStoppedBackupDelaysNoRequest` |
| Acknowledged writes lost on power failure, or through a minority's files | `TestCommitNeedsAStrictMajorityOfSyncs`, `TestClusterRestartsByItselfAfterAPowerLossEverywhere`; seeds |
| An ambiguous request is resubmitted under a new identity | `TestNotAppliedNeedsProof`, `TestOutcomesAreTrueUnderRandomFaults`; seeds |
| A zero value means success | No status, outcome or kind has a successful zero. `TestWrongReplyIsNeverAResult` |
| Delayed messages from closed connections | Seeds deliver data after a reset, and peer messages across restarts |
| A session expires while its request is queued | Execution decides. `TestSessionExpiresAtExactlyTheIdleTimeout`; seeds (`unknown_session`) |
| #2394, #2401: an open chain merges with the next batch | `TestLinkedChainNeverCrossesABatch`; seeds |
| #2153: a delayed registration blocks its client | `TestDelayedRegistrationDoesNotReviveASession`, `TestFullTableRefusesAndEvictsNothing`; seeds (`table_full`) |
| Eviction during a prepare | No live session is evicted, and expiry gives *outcome unknown*: `TestNotAppliedNeedsProof`; seeds |
| #2253: prepares accepted before `log_view` is durable | `log_view` is the view of the head prepare, so it is durable with it (001). Seeds check that the view is on disk before an acknowledgement. |
| #2571: a view change during pipeline repair | There is no separate pipeline repair. Seeds withhold prepares across consecutive view changes. |
| #1533: a view change stalls without implicit nacks | There are no nacks: any majority's latest log suffices. Seeds require progress from a bare majority. |
| #3528: a primary that cannot receive never abdicates | `TestIdlePrimaryThatCannotReceiveAbdicates` |
| #2311: a primary with a wrong clock refuses requests | No clock refuses anything. `TestTimestampIgnoresOneWrongClock`; seeds |
| #2681, #2711: bit flips in padding, misdirected writes | `TestOneFaultIsHarmlessOrReported`, `FuzzOpen`; seeds |
| #1346: corruption near a wrap of the log | `TestLostManifestFallsBackToTheWholeLog`; seeds flip bits in 1 KiB segments that are recycled at once |
| #3187: the repair timeout starves under load | `TestRepairRunsUnderContinuousLoad` |

Two user reports have scripted tests too: a leader stalled in `fdatasync` revokes all leases (etcd 15247,
`TestPrimaryWithAStalledDiskExpiresNothing`), and a stale suffix causes endless snapshot installation (hashicorp/raft
697, `TestDivergedPrimaryRejoinsWithOneStateTransfer`).
