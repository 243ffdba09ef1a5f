# 6222: A fork refuses the offsets of ops that it has inherited (K11, open)

**Found by** the check of entry 2135. A consumer that has read an op of whose commit no founder knew fails, and gets its changes again at the offset that the error names.

These options were considered, and none was built.

| Option | Objection |
| --- | --- |
| End the parent at the inherited head | A lost later view may have committed other ops with those numbers, and their consumers would continue silently. |
| Compare the timestamp of the last change | Two views give one op the same timestamp if both advance the logged time by its minimal step. A stored offset has no timestamp. |
| A view or a checksum in each offset | It is the fix, and changes the offsets, the stream and every client. |

**Test.** `TestKnownBugOffsetOfAnInheritedOpIsRefused`.
