# 2110: An independent check of the catalog

**Method.** Three real replicas got numbered events. After each step a checker compared a read from `oldest` with the acknowledged
events and the operator's prunes, and compared `status` with the outcome of that read. For ticketing it had only the number of changes
and the first offset.

- 6 random runs of 3 minutes, 270 steps: empty and old disks, lost log files, kills of all replicas, moved archives, restores, and
  prunes with a replica down or killed. Two runs had one archive per machine, and three began on version 0.4.
- About 30 scripted runs: empty, stale, full and swapped volumes, deleted and truncated files, a removed setting, a killed or paused
  primary during `archive remove` and `set-first-op`, and upgrades of pruned, moved and restored clusters.

No read omitted an event that no logged op had given up.

| Find | Fix |
| --- | --- |
| `archive remove` within a second of a change of the volume was undone: a replica added the ID of its last archive pass again. | It reads the ID before it proposes the store. |
| An event log recycled the ops of a deleted archive file that it had failed to write again. | Such a segment awaits the archive. |
| `status` stayed healthy after a read had failed in an archive file that was corrupt on every replica. | Those ops count as missing until a file is replaced. |
| `archive status` printed "Missing ops: none" while no replica could list its archive. | It prints "unknown", and exits with 2. |
| A lagging replica with a small disk filled it, and its state transfer then failed for ever. | It belongs to 2051. |

**Left as it is.**

- Until the first ops of an event log are supplied or given up, a lagging replica does not form a majority with one peer, because the
  stopped third one may have them. This affects a cluster of 0.4 whose archive files were deleted by hand.
- If a restored cluster shares `archive_directory` with its running original, a prune of the original also prunes the inherited events.
  The backup guide advises against that sharing.
- The archiver notices a deleted file within a minute, and may recycle its ops before that. Only `verify` finds a corrupt archived checkpoint.

**The changed tests** follow from the design, and their replacements are as strict, with one exception that the design intends. A log
that may recycle its ops, and whose archive has never worked, used to report the skipped ops until an operator deleted a marker. Now it
reports the archive's error while that lasts, and its first store then logs the gap.
