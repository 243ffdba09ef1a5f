# 547: `tail --archive` replayed an archive with the wrong state machine

**Found by** model-run tests of the library and of the clients. It printed another application's ops as events, and
omitted events under other limits.

**Cause.** An archive named neither.

**Fix.** The header of each file holds the hash of both. Files of earlier releases lack it, so they stay unchecked:
`TestKnownBugArchiveOfAnEarlierReleaseNamesNoApplication`.

**Cost.** 16 bytes per file. 2c04144 verifies the new files.

**Test.** `TestTailRefusesTheArchiveOfAnotherApplication` failed in a build with the backup and archive fixes disabled.
Both cases pass on real processes.
