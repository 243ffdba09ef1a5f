# 7501: A replica that had missed 64 view changes waited for an operator (K25)

Found by a model-run review of a failing seed ([1520](1520-absent-replica-too-old-to-compare.md)).

**Effect.** With an old disk, unreported commits or an interrupted catch-up, a replica refused every state transfer as "too old to compare".

**Cause.** The peers had evicted the view starts that prove its log a prefix of theirs, and a transfer would have destroyed a diverged log.

**Fix.** Within the assumptions the checkpoint of a later view has every committed op, and outside them the old log is only evidence. So the replica keeps its
files under a prefix, and then takes the transfer. It stays verified. The segments are hard links, since a log may fill most of the disk, and the log unlinks a
retired file with two names instead of reusing it. `status` names the files until they are deleted. If they cannot be kept, the replica waits as before.

| Option | Verdict |
| --- | --- |
| Keep every view start | It needs a replicated, unbounded list, and does nothing for starts that are already evicted. Not built. |
| Move the files away and start as a damaged disk | An intact replica would lose its verification, and stop a bare majority. Not built. |

**Tests.** `internal/simulator/uncompared_log_test.go` has the five cases, and opens the kept files as a data directory. It replaces
`TestOldDiskFromBeforeManyViewsIsKeptUntilTheOperatorErasesIt`, and the simulated operator no longer erases such a disk.
`TestUncomparedLogSharesItsSegmentsAndSurvivesTheirRecycling` covers the hard links.

**Cost.** The space of the old log and of one checkpoint, until the operator deletes them. A replica that has really diverged now serves before an operator looks at it,
and its recorded changes and its archive keep the lost ops until then.
