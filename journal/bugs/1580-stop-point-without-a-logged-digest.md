# 1580: A restore to a stop point accepted changed results of its last ops

**Found.** `TestRestoreRefusesArchivedOpsWithOtherResults` failed once on an overloaded machine: `restore --to-op`
accepted a build whose results the restore without it refused. With sessions opening beside the event, that happened in
7 of 8 runs.

**Cause.** A prepare has the digest of one op, the last on which a majority has agreed (792). If op N+1 is prepared
before the agreement on N, and both are agreed before the next prepare, no prepare has the digest of N. A restore to N
compares nothing after the last op that has one. A difference in an earlier op is still found, since a digest covers all
earlier results. The search also ends at a prepare without a digest, such as that of a view change.

**Fix.** If the last ops are unchecked, `restore` looks for the next digest, in the log or in the backup's header, executes up to its op
and compares there. It then rebuilds the state at the stop point, which must have the digest of the first run. An op that no digest covers
is not executed; [entry 1721](1721-restore-panicked-in-an-excluded-op.md) has a panic in the others. If no digest follows, as at the end of an archive or in a log of 2c04144,
nothing has recorded those results. The restore then succeeds, and prints the range of unchecked ops.

**Cost.** Such a restore of a library application takes twice as long, with the same memory. A difference may come from the excluded ops
alone, so a stop just before a faulty build's first op can be refused. The error names the last unchanged op, and that op or
`--allow-changed-results` restores. Ticketing and the event log are not affected.

**Tests.** `TestRestoreToAnOpWithoutALoggedDigestRefusesOtherResults`, the former expected failure, and
`TestRestoreChecksEachStopPointWithALaterDigest` fail without the fix. `TestRestoreRefusesArchivedOpsWithOtherResults` stops at the op of
its event again.
