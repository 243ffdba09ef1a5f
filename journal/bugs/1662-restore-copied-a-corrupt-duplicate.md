# 1662: A restore copied a corrupt file although another archive had it intact

**Found by** a model-run test of the operator's tools, as a lead. A unit test confirmed it.

**Symptom.** With two copies of an event log's archive, the new `archive_directory` received a truncated log file or checkpoint from the first.

**Cause.** `copyFiles` took the first readable file of each name.

**Fix.** It skips a log file or checkpoint that fails its checksums if another directory has an intact one of that name. A file that is already in
the target directory is still never replaced. No attempt failed. **Cost:** a file whose name occurs twice is read once per restored replica.

**Test.** `TestArchiveCopyPrefersTheIntactFileOfOneName`.
