# 8401: A revert to 0.5 could overwrite an uncompared log

Found by a model-run review of [7501](7501-too-old-to-compare.md), by reading the code of 0.5.

**Effect.** The kept segments are hard links to files of the log. Version 0.5 does not count links, so it erases and reuses such a file when its retention reaches it.

**Fix.** The segments are linked only if the replica has committed an op with rules version 5, after which 0.5 refuses the directory. Before that they are copied.

**Test.** `TestUncomparedLogSharesNoSegmentWhileARevertIsPossible`.

**Cost.** During the upgrade, a replica that is too old to compare needs space for a copy of its log, and otherwise waits as in 0.5.

## The newest segment

Once the simulated disk had hard links, `TestInterruptedCatchUpKeepsItsFilesAndRejoins` failed. The log shortens its newest file when it starts another, and the kept
directory then reported that file as damaged, although it had every op. The newest segment is now always copied.
That test passes without the copy, because the maintenance also skips a linked file. A close does not: `TestUncomparedLogKeepsTheSizeOfItsNewestSegment`.
