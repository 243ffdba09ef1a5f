# 5240: A review of log discards and of restores around forks

## A discarded log (5020)

An event log discards only archived ops, so without an archive it discards nothing. A restart reports damage, and the replica recovers before it votes.

**Bug.** If the source of the transfer died, the replica went back to repair. With its own checkpoint failing for space, it then acknowledged new ops that
no restart could replay. In a simulation that also killed it and erased the other peer's disk, the salvage kept every op, but that ends at 256 MiB.
The replica now repeats the transfer from any live peer with a later checkpoint.

It still repairs if no live peer has one, or while an event log awaits its archive, because waiting would stop a majority. It is then in the
state of a replica with a corrupt checkpoint, and asks for a new one at once.
That bought availability with safety, since a restart then made a second bad disk. So the log now takes no write until a checkpoint covers the discarded ops.

## Restores of a fork (5100)

- **The refusal of an op before a fork also hit later ops, up to the last.** The catalog ends the parent at the last op that a founder knew to be
  committed. If the parent or a sibling fork had archived an inherited op after that, the check took it for proof of a fork yet to come, and
  advised the abandoned history. It now skips the histories that the catalog has ended, and those that share no op of a later view.
  A sibling is still taken for an ancestor if the inherited ops span two views, or the op of the fork is pruned. `--allow-changed-results` is then harmless.
- **Ops of a middle history were reported missing** if only the files of an older one connected them with the restored op. The comparison now
  repeats for the unconnected histories.

## A second ID for a restored history (4131)

It is safe. An ID without a majority has no op, and replicas with different IDs refuse each other. The product cannot avoid it: the ID must differ
between two restores of one backup, so a lost disk may have its only copy. The oracle is too strict there, and is unchanged.
