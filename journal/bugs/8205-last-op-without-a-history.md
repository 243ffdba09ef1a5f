# 8205: `--to-op` named no history

**Found by** a model-run reading of [7106](7106-expected-op-without-a-history.md), and reproduced on real processes.

**Symptom.** With a copy of the archive from before a restore, `tail --archive --to-op OP` exits with 0 at an abandoned op of that number. `restore` takes the flag in the same way.

**Cause.** That of 7106: the copy has no trace of the later history, and the number names none.

**Fix.** That of 7106. The flag takes an offset, whose history is checked like that of `--expect-through`. An op above 1 is refused unless `restore` has `--history`,
or `tail` an offset to start from. A backup does not count as naming the history, because it may be as old as the copy.

**Test.** `TestToOpReachesNoAbandonedOp`. The tests that passed an op now pass its offset.

**Cost.** A script that passes an op alone, as the manual of 0.5 shows, exits with 1 before it reads anything.
