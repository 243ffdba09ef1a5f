# 535: A restore succeeded without the newest archive files

**Found by** an earlier model-written review, and shown by a model-run test of the backup tools. A later one restored
from an archive directory that the cluster had left.

**Cause.** Nothing recorded where an archive ends.

**Fix.** Each replica keeps an end marker. A restore must reach all markers and needs those of a majority, since a
minority may have been down. It also fails if every marker says that its replica stopped while a majority served on. The
error names the op for `--to-op`. An old copy of a whole archive is consistent in itself, so that stays open:
`TestKnownBugRestoreAcceptsAnOldCopyOfTheArchive`.

**Cost.** One small file write and two syncs per archive file. A restore from a minority's directories needs `--to-op`.
Files of earlier releases have no marker and are not checked.

**Test.** `TestMissingNewestFileIsDetected`, `TestRestoreNeedsTheEndMarkersOfAMajority`,
`TestRestoreRefusesAnArchiveThatTheClusterHasLeft` failed in a build with the backup and archive fixes disabled. Both
cases pass on real processes.

## Why it stays open

No fix is possible. In one run the cluster is destroyed at op 5. In another, the archive is copied at op 5, the cluster
serves up to op 10, and it is destroyed with its archive. `restore` gets the same backup, the same archive and a new
cluster file in both. It must succeed in the first run and fail in the second. The time since the last op does not tell
them apart, since an outage can last as long. Likewise, an archive of 2c04144 without its newest files has the bytes of
one whose cluster stopped there. A backup that is later than the copy is evidence, and `restore` refuses the copy then.
