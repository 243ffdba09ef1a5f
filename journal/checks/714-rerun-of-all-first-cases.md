# 714: A rerun of the first cases at bbed6f7

The 180 scripts that showed bugs of 2c04144 ran once each on real processes, and 166 passed. One pass proves little for a race.

Six still show a bug, and the README lists each:

| Case | Test |
| --- | --- |
| A trusted seal is accepted again (recovery 4) | `TestKnownBugWitnessAcceptsACopyOfATrustedSeal` |
| A release without an identity applies again (K8) | `TestKnownBugHoldUpdatesWithoutAnIDApplyAgain` |
| A corrupt record stops a majority, again since entry 1140 | `TestKnownBugCorruptRecordStopsAMajorityOfAnEventLog` |
| A dead claim fences its successor (K26) | `TestKnownBugRecordedClaimOfADeadProcessFencesItsSuccessor` |
| A running majority waits (K25) | `TestKnownBugRunningMajorityWaits` |
| A stalled archive mount blocks a stop (K37) | `TestKnownBugArchiveSystemCallOutlivesClose` |

The other eight:

- The fixes have made the setup of core 3, operator 1, recovery 6 and recovery 13 invalid. Their own entries have the adapted reruns,
  which were not repeated at this commit.
- Library 10 needs diverged replicas to acknowledge a request, which they no longer do.
- The case of `verify` with a missing checkpoint fails because `tail --archive` now finds two histories. With `--from` it passes.
- The cases of K12 and of a new cluster's rules failed in their setup, and passed when repeated. Neither failure was traced.

At 631bbaa0 all 180 ran again, and 168 passed. The same six showed their bugs, and of the other eight only the last two passed.

## Tests on an overloaded machine

At load averages of 240 to 450 on 32 cores, `go test ./...` failed twice. Most failures were timeouts, in `packlognode`, `test/operations`
and `TestFiveReplicasWithTLS`. These were not traced: a missing `delete_show` in `TestBenchmarkDeletesOnlyItsOwnShows`, an `EOF` in
`TestStreamsOfOneCredentialLeaveStreamsToAnother`, and the stage delays of `TestDelaysReachTheClients`. All passed at a lower load.

`lossy_datagrams` failed at 36b069f because of the test's proxy. Its new filter of repair links waited for 41 bytes, and a request for
UDP has 8. The filter now decides on the frame header first.

At 15f8c7f2, 5,381 runs of top-level tests passed on 8 busy CPUs, plain and with the race detector. At load averages of 180 to 360, seven runs
ended in timeouts that were not traced: `TestFiveReplicasWithTLS` three times, `TestThreeReplicas`, `TestExternalCluster`,
`TestExternalEventLog` and `TestSearchReportsItsBestStep`. The run of `TestThreeReplicas` also had three violations of `logged_time`.
