# 1173: Check of the fixes for damaged logs and restored event logs

A model that had not written them tested entries 539, 547, 549, 554, 585 and 1040 to 1048. It found entries 1170 to 1172.

**Passed on real processes.**

- 12 full stops each of 3 and of 5 replicas under appends and pauses, with 1 to 3 corrupt records per log and stop. All
  40,245 acknowledged events kept their offsets, and each archive was intact.
- The repair of a truncated segment, of a zeroed one, of the same op on 2 of 5 replicas, and from peers of 2c04144.
- An event log of 2c04144 across two restores into new archives: concurrent restores, keys, a client of 2c04144, replaced
  disks and prunes. Consumers during 20 full restarts of a restored log.

**Seen and left.** A read from `oldest` failed after a prune, which entry 1270 has since fixed. If
all replicas have the same record corrupt, the feed answers 503 for ever, and `status` names the op.

**Only read.** Unreadable sectors, the prune of a full volume, and entries 1043, 1045, 1046 and 1048.

**Changed tests.** None is weaker.

| Test | Verdict |
| --- | --- |
| The six former tests of known bugs | They require the fixed behavior. |
| `TestEventLogIsReadFromItsArchiveAndRestored` | It requires the same error, from the first `Receive`. |
| `verifyRestores` | It still compares the released hash, of all state but the new list of histories. |
| `TestRestoredEventLogServesEarlierEventsFromItsNewArchive` | Its new path avoids the refusal of entry 1045, which has its own test. |
| `FuzzChangeStream`, and two tests of package `backup` | Only signatures changed. |

**Open parts.** The proofs of entries 535, 547 and 1041 hold. Entries 549, 579, 580, 585 and 1042 name a fix that is left to try.
