# 542: Concurrent backups replaced each other

**Found by** a model-run test of the backup tools. In 10 of 600 attempts two backups to one path succeeded.

**Cause.** A check preceded the rename.

**Fix.** `RENAME_NOREPLACE`, or else a hard link. A file system with neither keeps the check and the rename.

**Cost.** None.

**Test.** `TestRenameOfABackupReplacesNoFile` failed in a build with the backup and archive fixes disabled. 0 of 300
attempts of the case show it.
