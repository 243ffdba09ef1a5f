# 930: `tail` started late beside a replica with an empty disk

Found by a model-run test of the reader fixes. Only one replica's archive had the early events. While that replica
joined with an empty disk, 4 of 16 runs of `tail` printed about 10,000 of 327,681 events and exited with 0. Its status at op 0 counted
as the missing answer (entry 760), but not as a source.

Such a status no longer counts. Cost: where the others may lack older ops, `oldest` waits until that replica has executed an op.

`TestOldestWaitsForAReplicaAtOpZeroIfTheOthersMayLackOps` failed before the fix. In the original case all 64 runs are complete.
