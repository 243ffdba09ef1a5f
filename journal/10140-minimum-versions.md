# 10140: A release runs beside the previous one only

**Problem.** 0.6 ran beside 0.4 and 0.5. That took code in the gateway, the link, the status and the log, and caused ten known issues, most of which no change of this build could fix, because the old program had the bug.

**Options.**

| Option | Verdict |
| --- | --- |
| Keep all three releases | Each further release adds its own mixed clusters to test. |
| Also drop old data | Rejected: a backup or an archive can be the only copy, at any age. |
| Require rules version 5 and link version 4 of every peer, and keep every reader | Chosen. An older cluster stops and starts, or rolls through 0.6. |

**What that deleted.** The gateway no longer rebuilds packs without actors, and no longer refuses channels, owners and key lookups before its first status: such a request now waits for a route like any other.
The encoding of link version 3, the status of old nodes, and the formats that the log kept for a revert to 0.5 are gone too.

**A cluster of 0.6 whose log still has rules version 4.** It has a member that runs 0.5 or is down. A backup of 0.7 executes that log, but forwards no packs. A primary of 0.7 starts rules version 5 with its first op, which 0.6 executes.
The member of 0.5 is refused by 0.7, and exits at those rules. No request gets a wrong result, but the cluster has one member less, so the guide says to upgrade that member first.
Waiting for it instead would have kept all the deleted code. `TestRollingUpgradeFinishesThatFromTheFifthRelease` rolls such a cluster under load.

**Wrong guesses.** These first seemed to be code for old programs. They serve old data or 0.6, and stay.

| Code | Who needs it |
| --- | --- |
| Unconfirmed copies, and checkpoints without a confirmation | A stopped upgrade from 0.4 replays a log with rules version 3, and can copy a checkpoint of that release ([7702](bugs/7702-damaged-copy-of-the-fourth-release.md)). So its known issue stays too. |
| `credentials sync --revoke-deleted` | A `registry.toml` from which 0.4 has deleted a credential |
| The lock file of the credentials directory | Commands of 0.6 exclude each other with it. |
| `GatewayStatus.AcceptsActors` | A gateway of 0.6 removes the actors without it. |

**Limit.** A gateway of 0.5 sends the same hello as one of 0.6, so replicas accept it. `status` names it.
