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

**Tests.** `TestRolledBackLogReplacesItsAbandonedArchiveFiles` and `TestFeedOmitsAnAbandonedBranchOfItsHistory` fail without the fix.
The original case passes on real processes, with the abandoned files in place.

## The offline tools

`tail --archive`, `restore --to-op` and `--to-time` took each op from the first file that had it, although another given file contradicted it.

**Fix.** They compare every copy of the ops from the offset, or the stop point, to the end of the archive, and of the last op of
each replica in each directory. A first version without the latter restored the longer, abandoned branch on real processes. A restore
without a stop point uses the same comparison; it had missed two directories with one replica index. They fail at the first op with
two checksums, and the ops before it stay available. If the files of one branch begin after the fork, they fail at once. They select no
branch: the operator moves the abandoned files away.

**Cost.** One more read of those files, of all replicas, before `tail --archive` prints its first event.

**Tests.** `TestOpsOfTwoBranchesAreRefused`, `TestOpsAfterTheEndOfAnotherBranchAreRefused` and
`TestBranchWhoseFilesBeginAfterTheStopPointIsRefused` fail without the fix.

## Why it stays open

The replaced disk of the diverged replica may start after its abandoned files, which a gap then separates from its later ops. Take two
clusters with the same ops up to the end of those files. One abandons the last of them, and the other keeps them; in both, the replica's
disk is replaced and its archive resumes after a gap. A checksum names only its parent, so nothing after the gap can be compared with the
files before it. A reader without a peer's archive has the same evidence in both, and must serve those ops in the second, where they may be
the only copy of acknowledged events. The runbook moves that directory away
(`TestKnownBugAbandonedBranchBeforeAGapIsServedWithoutAPeerArchive`).
