# 9574: A refused start of 0.5 damages an uncompared log (open, rest of 8401)

**Found by** a model-run test of the fixes of the archive.

**Effect.** A replica was killed within milliseconds of the state transfer that replaced its uncompared log. A start of 0.5 refused the directory, and one op of the kept log was unreadable afterwards.

**Cause.** A retired segment was still linked, and 0.5 overwrites its first record before it checks the rules.

**Untried fix.** Before the first link, write something that 0.5 refuses while it reads the directory, such as metadata with another format version.

**Test.** `TestKnownBugFifthReleaseDamagesALinkedSegmentOfAnUncomparedLog`. It builds that directory through the storage package, and starts the real 0.5.
