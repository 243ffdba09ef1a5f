# 1302: One unreadable archive file stopped the restore of an event log

**Found by** a model-run reading of `restore`. With a new `archive_directory` on another file system, it failed at the first
unreadable file, although the other replicas' files held the same ops.

**Cause.** The copy of the earlier histories treated every error as final.

**Fix.** It continues after a read error, and fails at the end unless the copied files replace the unreadable one.

**Cost.** The copy passes through a buffer instead of `copy_file_range`, to tell read errors from write errors.

**Test.** `TestArchiveCopyOmitsOnlyAnUnreadableFileThatOthersReplace` failed before.
