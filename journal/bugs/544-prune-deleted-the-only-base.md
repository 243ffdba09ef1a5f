# 544: `prune-archive` deleted the base of the files that it kept

**Found by** model-run tests of the backup tools and of the change feed. Events after the backup were unreadable.

**Cause.** It cut at the backup's checkpoint, which was not in the archive.

**Fix.** It first copies that checkpoint to each replica's directory. The first attempt cut at an earlier archived
checkpoint instead, which frees nothing until the log has 32 times the size of the state. That remains the way on a full
volume.

**Cost.** A prune writes one checkpoint per replica.

**Test.** `TestPruneKeepsTheBaseOfTheOpsAfterTheBackup`, `TestPruneOfAFullVolumeKeepsAnEarlierBase` failed in a build
with the backup and archive fixes disabled. The three cases pass on real processes.
