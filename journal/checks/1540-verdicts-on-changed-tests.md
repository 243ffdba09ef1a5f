# 1540: Verdicts on the tests that changed since 5aaf253

A model that had written none of these edits read every changed or deleted test, helper, model, oracle and CI step. A mutation is a change of
the product that was run against the test. The verdicts of [1383](1383-verdicts-on-changed-tests.md) stand, except as noted.

## Weaker, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| The replacement of `TestKnownBugTicketingResultIsAcknowledgedBeforeAMajorityAgrees` | It checked only `status`, and passed if a primary acknowledged despite other digests. | `TestTicketingResultThatNoBackupConfirmsIsNotAcknowledged` fails with that mutation. The original setup showed no acknowledgement in 8 runs. |
| `TestLargeLookupRefusesChangesThatRepeatWithEachRead` | It accepted any error. | It requires exit code 3. It fails with a fixed order of reads. |
| `TestTornWriteBelowTheCheckpointLeavesNoUnreadableOp` | Its new order is right, and it fails without `discardTornWrite`. No test had the former order, whose result has changed. | `TestCorruptLastWriteBelowTheCheckpointIsRepairable` has it. |
| The simulator's phase with only a majority ([1521](../bugs/1521-simulated-majority-lacked-events.md)) | After any corruption it believed a replica's claim that an absent peer had the only copy. | It also requires a committed op that no member can read. |

## Weaker, and not restorable without a change of the product

The simulator's convergence erases a faulty disk whose log is "too old to compare" ([1520](../bugs/1520-absent-replica-too-old-to-compare.md)). At 5aaf253
such a replica had to rejoin by itself. An intact disk still must, and no check of safety has changed.

## The same assertions in an easier environment

`unreachable_primary` and `TestDelaysReachTheClients` run at the nice value -20, and `TestBenchmarkDeletesOnlyItsOwnShows` runs alone. Their limits,
workloads and seeds are unchanged. They are accepted, because none promises anything about a starved process, but they no longer meet one by chance.
`TestDelaysReachTheClients` can take CPU time from the packages that run beside it.

## As strict or stricter

| Test | Reason |
| --- | --- |
| Prerequisites in CI (6194450a) | Each changed skip is now a failure. `.ci/run` has only another comment. |
| The benchmark's arrivals (4cad67c8) | The burst after a stall is no longer reduced. |
| The reference model (41a14fc6) | Its three allowances need a record of earlier rules, so runs under the latest rules are compared as before. Runs with an upgrade were not compared at all. |
| `checkSealedStart` | It still compares with the oracle's own generation. It fails if the stored seal outlasts a verification. The fixed seeds miss a witness that accepts a seal twice, as at 5aaf253; two tests of `vsr` find that. |
| The fencing model | A restart during a sealed start follows the product. A move still loses that claim, and no invariant has changed. |
| `TestResumedPrimaryDoesNotRollBack` | Its pause of 90 ms fails without `IsViewCurrent`. |
| `TestKnownBugClockFaultShortensTimeouts` | The two jumps of 900 ms are in an ordinary test, which forbids any gain of time. |
| The former tests of known bugs of lists, damaged logs, archives, seals and replaced replicas | Each requires the behavior whose absence it had shown. The tests of `TransferVersion` went with that field. |
| The prune and merge tests ([1460](../bugs/1460-two-operations-tests-depended-on-speed.md)) | The first has more load. The second also requires each report of a corrupt op. |
| `TestRestoreRefusesAnArchiveThatTheClusterHasLeft` | It makes a documented step for a bind mount, and passes without it on a plain directory. |
| The writer of format fixtures | It adds a third end marker, which a restore now needs. No stored fixture has changed. |
| The tests of redeliveries by label, heartbeats and exit codes | Each expects one exact new answer. A hold of another reservation still gets `seat_not_found`. |
| The clients' mocks, the fleet model, and the tests of consumers and of timed-out writes | Their existing cases have the same values. |

## The new tests of 352c941c and 71a8bf1e

Each fails without its rule: `mustAwaitAgreement`, `isWithheld`, `isLoadedStateAgreed` in `hasMajority`, and the refusal of a prune. They pass
if `handleRequestManifest` ignores `isWithheld` and `adoptLoadedState` never sets `isLoadedStateAgreed`, so they do not cover those two calls.
Since a1fb0a5e, the three cases of `TestUnagreedCheckpointIsWithheldFromPeersAfterARestart` need a live third replica, because the rule is narrower.
Five more cases fix its new bounds.

## The edits of bbcfb576 and bfdea1df

A second model, which had written neither commit, compared each edit with its parent. All four are as strict or stricter.

| Test | Verdict |
| --- | --- |
| `TestLargeLookupRefusesChangesThatRepeatWithEachRead` | Stricter: an error must have exit code 3, and the check of a success is unchanged. |
| `TestTicketingResultThatNoBackupConfirmsIsNotAcknowledged` | New. It requires a commit, so it cannot pass idle, and it fails if `compareReport` accepts any digest. |
| `TestCorruptLastWriteBelowTheCheckpointIsRepairable` | New. It requires the exact corrupt op, its repair and a readable log. No mutation was run. |
| `waitForMajorityProgress` | Stricter: the operator's help has one more condition, and no timeout has changed. `hasOpWithoutCopy` reads through `Log.Read`, which can reveal a corrupt record to a replica. That happens only where the former code healed every fault. |

## The edits of abcd9342, 85792401, 9aae8a33, 16642804 and 47db8f4c

A model that had written none of them compared each edit with its parent. Two are weaker, each because of an open bug. No mutation was run.

| Edit | Verdict |
| --- | --- |
| abcd9342, the format tests | Stricter: the same assertions also run on the v4 samples. No earlier sample has changed. |
| 85792401, `TestStreamsOfOneCredentialLeaveStreamsToAnother` | As strict: the limits and the exact count are unchanged. The gateway is paused only after its own checks. |
| 9aae8a33, `waitUntilStatusMatches` | As strict: the same pattern and timeout. It only logs more after a failure. |
| 16642804, `TestRestoreRefusesArchivedOpsWithOtherResults` | Weaker: if the event's op has no logged digest, `--to-op` names a later op. The former test was right to fail there, and the product is not fixed ([1580](../bugs/1580-stop-point-without-a-logged-digest.md)). An expected failure shows that case, on constructed prepares and without the command. |
| 47db8f4c, the tests of redeliveries by label | Weaker than its parent, whose fix it removes, and as strict as before e94030f2, with two more tests. A refunded confirm is now an expected failure. The retry of a refunded hold and the request with a deleted show have none: ordinary tests expect their 404 again. |

After 47db8f4c, `jsonapi/redelivery.go` differs from the parent of e94030f2 only in `isInPlace`. In one run on real processes, all 100 holds across
a row end, each concurrent with a hold in another show, got 404.
