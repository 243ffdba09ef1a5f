# 7203: A disk without metadata brought lost ops into a fork

**Found by** the simulator with forks that lose ops ([7200](7200-forks-that-lose-ops.md)), in one seed of 4,000.

**Effect.** A replica stayed behind in a replaced history, with a checkpoint of lost ops. Both copies of its metadata were then corrupted. At its next start it
joined the fork like an empty disk, and kept its state. Until it detected the divergence, its feed and its backups gave lost ops the fork's ID.

**Cause.** Only a disk with a history ID was compared with the fork's inherited log. One without an ID joined any history, and founded any fork with a later log.

**Fix.** Such a disk is compared too. `recording-history` tells which fork it had. If that names none of the fork record, the oldest ancestor is assumed.
The first version compared only the head. A seed with a promotion then showed a damaged log that joined, and salvaged the lost ops from behind its damage. So the lost position counts too.
Another seed corrupted `recording-history` as well, and after a power loss the whole cluster waited for the refused disk. So a log that has a peer's head or commit from after the fork joins too.

| Rejected | Why |
| --- | --- |
| Refuse every log that exceeds the fork | Each member of a forked cluster that loses its metadata would have to be emptied. |
| Compare the view starts before joining | They are lost with the metadata, and two histories reuse the view numbers. |
| Discard the log | It may be the only copy of acknowledged ops. |

**Tests.** `TestDiskWithoutMetadataJoinsAForkOnlyWithoutLostOps`, `TestDiskWithoutMetadataFoundsNoLaterForkWithLostOps`,
`TestDiskWithoutMetadataRejoinsTheForkOfItsLastOp`.

**Cost.** A lagging member of a fork that loses its metadata and `recording-history` must be emptied (`TestKnownBugLaggingDiskWithoutMetadataIsRefusedByItsFork`).
Its status says so, and the simulated operator does that in every application.
