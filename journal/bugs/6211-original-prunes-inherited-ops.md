# 6211: The original pruned what a restored cluster had inherited (K16)

**Found by** a review, and left open in entry 4130. In a shared store, a prune or the retention of the original deleted acknowledged events of the restored event log.

| Option | Result |
| --- | --- |
| Refuse a shared store | It is the documented restore, and a stopped original can start again. |
| Copy the objects under other names | It doubles the archive, and every reader needs the new names. |
| Infer the restore from the successor's first file | That file is missing until the restored cluster starts. |
| A pin | Chosen |

**Fix.** `restore` creates `HISTORY-CLUSTER.pin` in each store. Each replica keeps one for every earlier history with required ops, which covers forced quorums and the restores of 0.5, and deletes it after its own prune.
A prune lists the pins before and after it writes its start marker, and a restore lists the markers after its pins, so one sees the other.

**Cost.** A forgotten rehearsal in the real store stops the retention, which was the objection of entry 4130. It loses nothing, and `status` is degraded and names the file. Version 0.5 ignores pins.

**Test.** `TestOriginalPrunesNothingThatARestoredClusterNeeds`. The test that had expected the loss now removes the pin first.
