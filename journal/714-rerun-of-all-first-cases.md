# 714: A rerun of the first cases at 36b069f

The 180 scripts that showed bugs of 2c04144 ran once each on real processes, and 168 passed. One pass proves little for a race.

Eight still show a bug, and the README lists each:

| Case | Test |
| --- | --- |
| A trusted seal is accepted again (recovery 4) | `TestKnownBugWitnessAcceptsACopyOfATrustedSeal` |
| A diverged primary acknowledges (K12) | `TestKnownBugResultIsAcknowledgedBeforeAMajorityAgrees` |
| A release without an identity applies again (K8) | `TestKnownBugHoldUpdatesWithoutAnIDApplyAgain` |
| A keyed retry in a deleted show (interfaces 7) | `TestKnownBugKeyedRetryInADeletedShowLosesItsResultOnAnotherNode` |
| Filtered searches stall other clients (K21) | `TestKnownBugFilteredSearchesOfASmallSectionHaveNoScanWeight` |
| A dead claim fences its successor (K26) | `TestKnownBugRecordedClaimOfADeadProcessFencesItsSuccessor` |
| A running majority waits (K25) | `TestKnownBugRunningMajorityWaits` |
| A stalled archive mount blocks a stop (K37) | `TestKnownBugArchiveSystemCallOutlivesClose` |

Four fail in their setup, which the fixes have made invalid: core 3, operator 1, recovery 6 and recovery 13. Their own entries have the
adapted reruns, which were not repeated at this commit.

## Tests on an overloaded machine

At load averages of 240 to 450 on 32 cores, `go test ./...` failed twice. Most failures were timeouts, in `packlognode`, `test/operations`
and `TestFiveReplicasWithTLS`. These were not traced: a missing `delete_show` in `TestBenchmarkDeletesOnlyItsOwnShows`, an `EOF` in
`TestStreamsOfOneCredentialLeaveStreamsToAnother`, and the stage delays of `TestDelaysReachTheClients`. All passed at a lower load.

`lossy_datagrams` failed at that commit because of the test's proxy. Its new filter of repair links waited for 41 bytes, and a request for
UDP has 8. The filter now decides on the frame header first.
