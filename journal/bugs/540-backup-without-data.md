# 540: A backup succeeded although no archive held the data

**Found by** a model-run test of the backup tools, with an application that the command does not know, and with a
cluster file that the replicas had not loaded.

**Cause.** Only the command checked, and only the cluster file.

**Fix.** The serving replica refuses unless its archive reaches the backup's last op; a stale backup needs only an
archive. For every application the command then waits for the working archives.

**Cost.** A backup takes about a second longer, and up to 10 s per wait beside a slow archive.

**Test.** `TestBackupOfDataInTheLogNeedsAWorkingArchive` failed in a build with the backup and archive fixes disabled.
Both cases pass on real processes.
