# 2051: Only confirmed checkpoints are stored

**Problem.** A checkpoint that one replica had computed could be transferred, backed up and archived. Two marks followed it through
14 files, and each fix traded a wrong answer for a stall (814, 1262, 1340, 1341, 1561). Four known issues remained.

| Option | Outcome |
| --- | --- |
| Store each checkpoint, and keep the last confirmed one beside it | Every reader of a checkpoint must choose the right one, and the disk needs three copies. The log cannot be recycled past the confirmed one, so the newer one only shortens a restart, and it preserves a damaged state. |
| Write the chunks, report the hash, and store the manifest only after the confirmation | Chosen. Storage, the feed, backups and the archive need no mark. A restart also repairs a replica with damaged memory, and a corrected build needs no restore. |

## Who decides the op

A replica skips a mark while it writes, so with frequent marks no op might get a majority of hashes. The primary therefore marks only
when a majority is idle, and the regular marks moved out of `vsr`. A mark discards an unconfirmed checkpoint, so backups need no rule of their own.

On paper that starved the fastest replica: it completes a majority with each of two slow ones in turn, and each new mark discards its
checkpoint before the confirmation. So after an unconfirmed mark the primary waits 0.2 s, doubling to a minute.

## A full disk

A checkpoint of one replica alone used to free the log. A full log takes neither a mark nor a confirmation, which would be a deadlock.
Such a replica names its last op, its peers compute their hashes there, and their reports suffice; the primary logs them afterwards. A
peer that has passed that op, as a primary with uncommitted ops has, rolls back, but only while no majority answers. A hash is also
computed if the chunks do not fit. If the peers have a confirmed checkpoint beyond the full log, the replica fetches that.

At first it fetched only after it had executed its whole log. On a disk of 300 MiB, with 450 MiB to catch up, the checkpoints on the way
took the space that the transfer then lacked for good. It now fetches as soon as the log reaches its limit, except in an event log.

**Cost.** A lagging replica whose disk cannot hold the log up to its peers' checkpoint skips those ops, so its own archive lacks them.

## A corrupt record

With one of three down, the primary's own checkpoint used to let a lagging peer pass a corrupt record (579). Nobody can check that state.
The record is now repaired from the replica's archive if that has it. Otherwise the cluster waits, and `packlog trust-state` overrides that.
An override for a state with uncommitted ops was not built, because 1250 lost events that way.

## What the simulator found

The new fault applies requests that no log has to a minority's state. Flipped bits would mostly cause panics, which prove nothing.
It found no wrong answer, and two stalls:

| Stall | Fix |
| --- | --- |
| A primary of five heard only two peers, one of the three had diverged, and it concluded that no majority was possible. | It steps down if a peer hears a replica that it does not. A first fix made backups vote against a diverged primary, which missed a correct one. |
| A primary that could not answer did not log its confirmation, and so never marked the checkpoint that would end the disagreement. | System ops do not wait for an agreement. |

## Before rules version 4

Version 0.4 has no system ops, so until rules version 4 the reports of a majority suffice. A checkpoint that the retention needs is
stored with only a majority's results, because such a peer cannot be asked for a hash. The first op with the new rules causes a confirmed one. The marks of 0.4 are ignored, so a cluster must not be upgraded during a state hash mismatch.
