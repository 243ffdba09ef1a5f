# 551: The restore of a backup of 2d8a5a7 omitted the archive

**Found by** a model-run test of the backup tools. The new cluster file named no archive, and ten archived sales were
missing.

**Cause.** That format does not say whether an archive existed, which counted as no.

**Fix.** Such a backup needs an archive or `--no-archive`. A backup from before `archive_directory` was set still cannot
know of it.

**Cost.** The flag.

**Test.** `TestBackupOfTheFirstReleaseMayHaveAnArchive` failed in a build with the backup and archive fixes disabled.
The case passes on real processes.
