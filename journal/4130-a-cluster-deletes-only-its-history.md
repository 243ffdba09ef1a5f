# 4130: A cluster deletes only its own history

**Problem.** Entry 3100 let `archive_retention` delete an earlier history once its last op had reached that age. This inferred from
a history's age that its cluster had stopped. A rehearsal with a retention of 1 s deleted every object of a running, idle original, acknowledged events included.

| Option | Result |
| --- | --- |
| Delete only the ops up to the restore or the fork | The original still requires those. |
| A logged command that hands a history over | One more edit, field and command, which each restore must clear. It saves the operator nothing: either way is one manual step. |
| Never delete another history | Chosen. It removes a rule. The cost is one retention of objects per restore or forced quorum, until the operator deletes them. |

`prune-archive` had the same fault: a rehearsal accepted any backup of the original, and deleted files without the original's commit. It now needs `--earlier-history`.

**The reverse case** remains: the original prunes events that a restored cluster in the same store has inherited. A marker that protects
them would let a forgotten rehearsal end the real retention. The restored cluster reports the ops as missing, and a read does not skip them.

Each object now names its cluster, so a restore refuses that ID without a checkpoint too. Objects of version 0.4 name none.
A reader whose listed file has vanished looks for a start marker, and names the prune.
