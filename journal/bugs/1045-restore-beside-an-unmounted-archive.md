# 1045: A restore from a failed archive ignored that its successor was not mounted

**Found by** a model-run test of the operator's tools. The restore exited with 0 and lacked 10 of 10 archived sales.

**Cause.** The only evidence of the move was a flag in the old end markers, which a failed archive cannot store.

**Fix.** `restore` needs `--history` or `--to-op` if its `archive_directory` looks like an empty mount point. The runbook
adds a backup after the move, which the old archive does not reach. If the cluster file does not name the new directory,
the old one is an old copy as in entry 535.

**Cost.** A restore into an empty directory that is not the root of a volume needs that flag too.

**Test.** `TestRestoreRefusesAnArchiveDirectoryThatMayBeUnmounted` failed before. The original case passes.
