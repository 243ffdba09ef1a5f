# 7307: Leads about prunes, restores and imports

**Found by:** A model-run review, and a model-run test of the runbooks.

| Lead | Verdict |
| --- | --- |
| A prune ignores the pin of a live fork | A bug. `--offline` and `--earlier-history` ignored each pin with the backup's cluster ID, which a fork shares. So a backup of the abandoned branch deleted all inherited ops. They now ignore it only if the latest history in the store has the backup's checkpoint, or is the running cluster. `TestOfflinePruneOfAnAbandonedBranchRespectsThePinOfTheFork` |
| `--allow-missing-events` takes a failed listing for an empty store | A bug, for the stores that only the restored catalog names. If ops are missing, that failure now ends the restore, and `--lost-archive` gives the store up. `TestUnreadableEarlierStoreIsNotEmpty` |
| `--offline` needs no `--earlier-history` | A bug. It now does if the store has a fork of that history; the same test shows it. A restore may be a rehearsal, so only its pin counts. |
| A restore that a prune overtakes recommends `--allow-missing-events` | A bug. It lists again, and then asks for a repetition. `TestRestoreThatAPruneOvertakesGivesUpNoEvents` |
| The offset at which `tail --archive` says that the log continues skips pruned events | A bug. The message names those ops. `TestContinuationOfAnArchivedHistoryNamesThePrunedOps` |
| `archive import` calls an abandoned fork foreign | No bug, by reading. A fork of this cluster has its ID and is imported. That of a cluster from before a restore is what the message says: another cluster's, and not continued. The exit status is 2. |

**Cost.** A restore with missing events needs the flag for a store that is unreachable for good.
