# 6000: The feed served the ops that a fork had lost (F0, D1)

Found by a model-run test of the feed, and again by one of mixed features.

**Effect.** After a forced quorum or a promotion, a replica served the lost sales under the new offsets, and omitted acknowledged ones. Nothing reported it.

**Cause.** `changes-*` and `empty-ranges.json` identify an op by its number. They can be ahead of the log: a replica executes committed ops before its own
append is durable, and a log can lose its end. The recorder then skipped the new history's ops as already recorded. Retained checkpoints could outlast
their log in the same way.

| Option | Verdict |
| --- | --- |
| Bound the recording by the durable op | It misses a log that loses its end. |
| Truncate at each start, after the log's commit | No step at the fork, but a corrupt checkpoint would cost the whole recording, although it is right. |
| The history in each file's name | A reverted node would neither read nor delete those files. |
| **Truncate before the metadata names another history** | Chosen. It covers founders, followers and a directory that has lost its metadata, and a crash repeats it. |

The truncation keeps the ops up to the later of the fork's common op and the replica's own commit in the earlier history. The commit at the time of the
metadata write would be wrong: it can include inherited ops that differ from the recorded ones.

For recordings of 0.5 in a fork, the first start compares each file with the log. One process wrote each file from one chain of ops, so its last op decides.
A block has no checksum of its prepare, so the comparison uses the timestamp in nanoseconds.

**Tests.** `TestFeedOfAForkHasNoLostEvent` (real processes), `TestForkRemovesOnlyTheRecordingOfLostOps`, `TestUpgradeRemovesTheRecordingOfAReplacedHistory`,
`TestRecordingOfAForkIsCheckedOnce`.

**Cost.** A fork reads up to two files of 32 MiB before its metadata is written. A forked cluster of 0.5 reads its recording once, and loses the part that
follows the fork and is older than the log. A model-run test of the fix showed such a loss of right changes. Keeping the files that are younger than
the fork was rejected, because a cut-off region still records the replaced history then; the changelog has consumers catch up first. There is a new file, `recording-history`.
