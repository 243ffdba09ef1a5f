# 174: Testing the upgrade from the first release

The test data is a real cluster of 2d8a5a7 after SIGKILL (`test/operations/testdata/first-release`).

The difficulty is to compare state hashes: the upgraded cluster logs a new op at once, so it never checkpoints at the old head.

| Ops | Compared by |
| --- | --- |
| Up to the second checkpoint | Replica 2 was killed before those ops. It fetches and executes them with the current code, reaches the checkpoint flag, and must compute the hash that its peers load from the release. |
| After it | Lookups, cached results of keyed and session retries, and a restore up to the old head, whose hash must equal that of the release's restore. |

Deleting all checkpoints, so that every replica replays from op 1, would be unreliable: a replica skips a checkpoint while it writes the previous one.

To get the release's hash at its own head, a copy of the cluster had to log one more request, because that release never archived its last op.

One old false success survives for old data: a pool hold of 3 that repeats a hold of 5 from before the upgrade is still `repeated`, because the release did not store where a hold ends.

Tests: `TestKilledClusterOfTheFirstReleaseUpgrades`, with the old watermarks and without, and `TestBackupAndArchiveOfTheFirstReleaseRestore`.
