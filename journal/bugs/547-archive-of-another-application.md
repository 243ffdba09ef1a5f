# 547: `tail --archive` replayed an archive with the wrong state machine (partly open)

**Found by** model-run tests of the library and of the clients. It printed another application's ops as events, and
omitted events under other limits.

**Cause.** An archive named neither.

**Fix.** The header of each file holds the hash of both. Files of earlier releases lack it. They are refused if their
rules predate the event log, if a history that was restored from them has another hash, or if their newest checkpoint does
not load or has other results than a replay.

**Cost.** 16 bytes per file. 2c04144 verifies the new files. An old archive is replayed twice up to its newest checkpoint.

**Test.** `TestTailRefusesTheArchiveOfAnotherApplication` failed in a build with the backup and archive fixes disabled.
Both cases pass on real processes. `TestArchiveOfAnEarlierReleaseIsCheckedByItsContent` fails with only the hash check.

## Why it stays open

No fix is possible for the ops of 2c04144 that no checkpoint follows:
`TestKnownBugArchiveOfAnEarlierReleaseNamesNoApplication`. The log holds requests and no results, and an event is any 128
bytes. An event log to which a client appends the events of a sale archives the same bytes as that sale, and two event
logs with different limits archive the same requests. One must be printed and the other refused.
