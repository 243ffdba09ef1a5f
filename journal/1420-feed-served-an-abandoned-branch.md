# 1420: The feed served the abandoned ops of a wrong trust

**Found by** a model-run test of the operator's tools. An old disk was trusted, which abandoned 20,000 events. After the runbook
"Diverged replica", `tail` printed them under the offsets of later events, omitted about 24,000 acknowledged ones, and exited with 0.

**Cause.** Such a trust keeps the history ID, and both the archiver and the feed identified an op by its history and number. The
rolled-back replicas did not archive the new ops with those numbers, and the feed took the first file that had an op.

**Fix.** Checksums decide.

- An op counts as archived only once the log has committed it and the replica's files agree. At a contradiction the replica keeps the
  common ops, renames the rest to `*.abandoned`, and lowers its end marker. So consecutive files of one replica hold one branch.
- The feed compares each such run of files with its log, or with a run that it has already accepted, and omits what contradicts them.

**Cost.** A start reads one archive file per replica, and so does the feed once per turnover of the log. A replica that catches up
through its own archived ops reads one per second. A write-once archive fails until the operator moves the abandoned file away.

**Open.** The replaced disk of the diverged replica may start after its abandoned files. Without a peer's archive nothing on that
machine has a checksum of those ops, and the offline tools do not select a branch. The runbook now moves that directory away, and
`verify` reports the contradiction otherwise (`TestKnownBugAbandonedBranchBeforeAGapIsServedWithoutAPeerArchive`).

**Tests.** `TestRolledBackLogReplacesItsAbandonedArchiveFiles` and `TestFeedOmitsAnAbandonedBranchOfItsHistory` fail without the fix.
The original case passes on real processes, with the abandoned files in place.
