# 9056: A late revert to 0.5 erased a refilled log file

**Found by** a model-run test of the operator's tools.

**Effect.** A replica had refilled more than 1 GiB of its log under rules version 5. A start of 0.5 refused that log, but had already erased one file of 767 MiB. The peers still had those ops.

**Cause.** Refilled segments may share a sequence. Version 0.5 takes one of them for redundant, and repairs the directory before it checks the rules.

**Fix.** The records of a segment that is refilled under rules version 5 have format version 3, which 0.5 refuses while it lists the files.

**Test.** `TestLogRefillsTheGapsOfStateTransfers` checks the versions of the segments that share a sequence.

**Cost.** A format version, and another message from 0.5. It reads only the first record of a file, so one whose first record is corrupt, or was repaired since, does not stop it by itself.

**Still open.** See `TestKnownBugFifthReleaseAcceptsARefilledFileAfterARepair`. It models the check of 0.5. The storage code of 0.5 opened the resulting directory, and erased files of it.
