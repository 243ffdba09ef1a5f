# 165: Bootstrap, and the identity of a history

## Problem

The first release had no format command: all-empty replicas verified each other and served. With the volumes unmounted that
gave a healthy, empty cluster under the old ID, which sold sold seats, did not archive, and accepted old feed offsets.
Replicas restored to ops 9, 9 and 23 took the latest log, as any recovery does. `TestClusterWithoutItsVolumesStartsNoSecondHistory`
and `TestReplicasRestoredToDifferentOpsFormNoCluster` both see `healthy` on 2d8a5a7.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who starts a history? | A flag of `packlog replica` | It would stay in the unit file, and format again. |
| | A format command per machine | Needs access to each disk, and replacing a disk would need it too. |
| | **One admin call to replica 0** | Chosen. It checks that every peer is connected and empty, and keeps no pending request. Two callers cannot begin two histories. |
| Where is the ID? | In each prepare | Undefined until op 1 commits, and a foreign log would raise the view before it is recognized. |
| | Start each history at another op | Old clients would refuse old offsets too, but ops would have 16 digits. |
| | **In the metadata and every message** | Chosen. A first-release directory has its cluster ID as its history ID, so its offsets and archive names stay valid. |
| Which ID does an empty replica take? | The first that it hears | One stray replica would capture it. |
| | **That of a recovery quorum, or of all peers** | Chosen. It could not recover with fewer anyway. |

## Wrong guess

A restore first derived the ID from the cluster ID, the head and the state hash, so that separate runs agree. But restoring one
backup twice, with sales in between, then gave two histories one ID. Now a restore writes no ID. Replica 0 draws one when all
replicas show the same restored head (`TestEachStartOfRestoredDisksBeginsAnotherHistory`). Only a restore writes an op in view
0, so comparing such heads also separates directories that the first release restored.

## Further cases

- **Standalone gateways.** Session IDs are deterministic, and a gateway checks a session's secret only when the client connects.
  One that outlived a history would send its clients' requests under IDs that the next history gives to others, and keep its
  label cache. Found by reading. It now exits (`TestGatewayCarriesNoSessionIntoASecondHistory`).
- **`recover --trust-disk` on empty disks** also began a history (`TestEmptyClusterWaitsForBootstrapEvenIfTrusted`). It now
  begins one only for a log whose metadata is lost everywhere, or a restore with a replica missing.
- **tmpfs** is refused. `bench` uses `/var/tmp` where `/tmp` is a tmpfs and `TMPDIR` is unset. `allow_volatile_data_directory`
  exists to take the disk out of a measurement.

## What stays

The first release's Go client knows only the cluster ID. It works with a new history, but cannot detect a second one, and
the offsets that it makes there are refused by later clients.

Other tests: `internal/vsr/history_test.go`, `test/operations/bootstrap_test.go`. The simulator calls `Bootstrap` on every replica
during faults, and requires one history.
