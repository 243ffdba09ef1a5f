# 1040: A restored history could not be restored before its first checkpoint was archived

**Found by** a model-run review. A restored cluster serves and archives ops at once, but copies its first checkpoint at
64 MiB/s. With that file deleted, as after a failure during the copy, `restore --history` failed with "the archive has no
checkpoint". A model-run test of the operator's tools showed it with 4 million seats.

**Cause.** A history other than the backup's could start only from a checkpoint of its own.

**Fix.** A restore is deterministic. `restore`, `tail --archive` and the feed repeat it, from the earlier history's archive
or from the backup, and the parent checksum of the first archived op confirms the restored op. `verify` accepts that.

**Cost.** None in normal use. Such a restore needs the inputs of the first one.

**Test.** `TestRestoredHistoryNeedsNoArchivedCheckpoint` failed before on real processes.
`TestRestoreRebuildsAnUnarchivedOrigin` compares the state hash for ticketing. The large case passes.
