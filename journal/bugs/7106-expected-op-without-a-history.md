# 7106: An expected op named no history (rest of 6219)

**Found by** a model-run test of the operator's tools.

**Symptom.** After `restore --to-op`, a copy of the archive from before it satisfied `--expect-through OP` with abandoned ops.

**Cause.** The copy has no trace of the later history, and the number does not say which history it is from.

**Fix.** `restore`, `verify` and `tail --archive` refuse an op above 1 unless `--history` names its history. An offset and a time need none.
`--to-op` still counts in the history of the backup or of `--from`: it selects a point, and gives up everything after it.

**Tests.** `TestAbandonedOpSatisfiesNoExpectedEnd`, `TestExpectedOpNeedsAHistory`. The tests that passed an op now pass its offset.

**Cost.** A script that passes an op alone exits with 1.
