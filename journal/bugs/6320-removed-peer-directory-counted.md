# 6320: N-refill-1: `archive remove` counted a removed member's directory as its own copy

**Found by:** A model-run test of the refill.

**Symptom.** After the voters were replaced, `archive remove DIR/replica-N` and `archive status` succeeded for every old directory although the new ones were
incomplete. Their deletion lost most of an event log.

**Cause.** A replica lists the directory of every index of the cluster file, and the guard's listing did so whichever stores remained.

**Fix.** That listing has a peer's directory only if the remaining catalog has it. `member remove` still counts the directories that the remaining replicas can
read, because they stay in the catalog until `archive remove` checks them.

**Test:** `TestCopyCheckCountsTheDirectoryOfAPeerOnlyIfItRemains`.

**Cost.** None.
