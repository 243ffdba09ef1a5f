# 1402: `restore --to-op` of an event log omitted every event

**Found by** a model-run test of the backup tools. With an op within the backup and a forgotten `--archive`, `restore` exited with 0.
The restored log served 0 of 1,000 events.

**Cause.** Such an op skipped the check for the archive. That is right for a state, but the events exist only in the archive.

**Fix.** An application with `KeepsDataInLog` needs an archive that reaches the op, or `--no-archive`.

**Test.** `TestEventLogNeedsItsArchiveForAnOpWithinTheBackup` fails without the fix.
