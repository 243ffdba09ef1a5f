# 2030: The log's extent is replicated state

**Problem.** A missing file could be pruned, recycled, unmounted, moved or lost, and each replica decided which from 11 kinds of
marker files and from mount points. With another empty volume at the archive's path, `tail` exited with 0 after about 125,000 of
900,000 events. After lost log files and one kill, it exited with 0 after about 205,000 of 360,002. `status` was healthy both times.

**Decision.** A catalog in the system state holds the first op, the stores, the accepted gaps and the ended histories. Everything
else must exist. The archive files and the per-replica archiver are unchanged.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who gives a store its ID? | The replica, once it has caught up and finds no store at its path | A command: every new cluster and every move would need a further step. |
| The key of a store | Replica and path | The ID: a directory that is copied during operation has the ID of the original, but lacks its last ops. |
| What a gap means | Absence is accepted; ops that exist are served | "Deleted": `restore --allow-missing-events` would have to name the exact ops, which differ between machines, and so would the state hashes. |
| An archive that is added to a recycled log | Its first store makes the earlier ops a gap, unless they precede the catalog | A question each time: it breaks a documented procedure for a cluster that knows the answer. |
| How a history is described | By its end | By its start: a restore does not know the ID that the replicas will draw. |
| How a consumer learns the first op | The replica includes every required op in `earlier_ranges` | A new field: the clients of 0.4 would ignore it, and omit events. |
| When a transfer may skip events | The source's archive has them, or the catalog's archived op, gaps or first op cover them | Only the source's archive: with one archive per machine, a replaced source has a gap for ever, and its peer waits for any stopped replica. |
| The markers of 0.4 | Earlier paths and `*.start` files are imported; the others are deleted unread | Trusting `first-op-confirmed`: the second bug above created it. |
| A lost oldest checkpoint | Derived: the retention keeps one before the unarchived ops, so its absence is a loss | A marker per checkpoint, which older releases lacked |

**Found while building.**

- A replica whose disk is full archives before it can load its state. Without a catalog it could not use a new archive, which is the
  remedy for that disk. It now decodes the catalog from the checkpoint's chunks.
- A restore's `*.start` file precedes its checkpoint, and a prune that is logged is permanent. So a replica imports a marker only
  together with the checkpoint at its op.
- A cluster that is stopped and moved to another path just after its first start would never record the first path. `status` is
  therefore not healthy until each replica has logged its store.
- Seed 2144 of `TestArchiveLifecycleSeeds`: after a restart without its archive, a replica took its intact oldest checkpoint for the
  successor of a lost one, and stalled two peers. `segment-range` now keeps the archived op of the last recycling.
- A write-back mount (rclone, 5 s) never uploaded a file that was replaced every second. Never replacing would create 86,400 files per
  day and replica. Keeping every 15th version for 120 passes costs at most 8 MiB.

**Cost.** Deleting archive files by hand, replacing an archive's volume and removing the setting each need a command now. An event
log has up to one more op per replica and checkpoint.

**A marker is no longer a prune.** A replica used to log any later `*.start` file of its lineage as its first op. So a restored cluster that
shared an archive with its running original followed that cluster's prunes, and stayed healthy. Ignoring only the markers of other histories
would still let a file change the first op. A replica now imports a marker only in the migration: if it precedes the catalog, no restore has
followed, and the catalog has no store of that replica. After `prune-archive --offline`, or the restore of an event log to an op before its
prune, `status` names the ops until `archive set-first-op`. The migration of a restored 0.4 state cannot tell whose prune a marker is.

**Corrupt checkpoints.** Archived checkpoints that have failed a replay count as absent in `status`, like corrupt log files, until one loads.
Reading each of them periodically would find the damage earlier, at the cost of a `verify` per replica.

**Open.** During the roll from 0.4, `status` reports no missing ops, because a replica of 0.4 reports none. Ignoring those replicas would raise a false alarm
where each machine has its own archive. Even a true one would stop the roll at `status --wait`, although `accept-loss` needs the roll to finish.
