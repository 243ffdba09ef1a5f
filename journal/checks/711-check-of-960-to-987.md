# 711: A check of entries 960 to 970 and 985 to 987

A model-run check, independent of those changes, found no bug in the product. It ran no mixed cluster against the three fixes.

| Entry | What passed |
| --- | --- |
| 985 | The original case. In process, 400 random pairs of manifests, with a capacity change and a failure at each request, gave the uninterrupted result. |
| 986 | Real processes: a kill of one or all replicas once the successor is recorded, with an empty disk (3 and 5 replicas) or a corrupt log (3). |
| 987 | The original case, and three bursts of 450 events over real connections of 10 kB/s. |

| Changed test | Verdict |
| --- | --- |
| `TestSnapshotIsReadDuringTheLoad`, the offline checker, the fencing model | Stricter. |
| `TestFailureTimeoutAboveTwoSecondsIsHonored` | Stricter expectation. Only the simulator now runs it without link delay. |
| `spooled_catch_up`, `TestSlowPrimaryLosesItsRole`, `TestWritesThatWaitedForPausedNodesDoNotApply` | As strict. |
| `TestKilledClusterOfTheSecondReleaseUpgradesAndRestores` | As strict. It repeats only the released command. |
| `rotatePrimary` | Weaker: it accepts transfers that always skip a replica. The new `TestTransfersSkipNoReplicaOfEqualLatency` fails with that mutation, but has no mixed cluster. |
| `waitForTwoLogCopies` | As strict. The earlier expectation contradicted the changelog's upgrade step. |
| The simulator's `PongTimeout` | Wider. The fixed, datagram, event log and regression seeds also pass without the new draw. |
| `TestAnyMajorityResumesAfterStopsInTurnThatKeepTheWatermark` | As strict as in 2c04144. It waits only for a listener. |
| `TestManifestListsAndFeedOverHTTP` | As strict: it skips only documented progress events with the resumed offset. By reading, one without `waiting` can also come first, and fails it. |
| `go test -p 4` | It changes no test's limit, workload or seed. It removes the contention under which several tests had failed, and this check did not diagnose those. |
