# 2011: Whole orders that version 0.2 may have executed

**Problem.** In version 0.2, the commands that confirm or refund a whole reservation named its seats, and so recorded no identity.
Entry 1280 guessed which reservations had one, and chose "none" where states were equal. Three tests showed redeliveries that then
applied again.

| Option | Effect |
| --- | --- |
| Require an operation ID in every upgraded cluster | `ConfirmReservation` of the released clients has none, so the upgrade would stop their sales. |
| The same in a cluster that has deleted a show | The same for most clusters, although they never ran 0.2. |
| Refuse wherever a record may be from 0.2 | Chosen |

The first prepare of rules version 4 marks each reservation that has lost a seat: that loss may have removed a sale of 0.2, so its
whole confirmation needs an ID. If the loss itself may be from 0.2, so does its whole refund. A cluster that has evidence of 0.2 and
has deleted a show no longer knows those reservations. It requires an ID for each whole confirmation or refund that names no show,
unless the reservation ID is a UUIDv7 from after the upgrade.

**Cost.** One scan of the tombstones, and after a deletion one of the tickets, in that prepare; not timed. One permanent tombstone per
reservation with an earlier loss.

**Clusters that never ran 0.2.** The first version marked every loss. Rules version 3 marks a sale of 0.2 as it removes it, so only a loss
under rules version 2 can hide one. The state excludes that in two cases, which now get no marker:

- The show was created after a deletion under 0.3 or later, so it has no sale of 0.2.
- No show was ever deleted, so the tombstones are in the order of their creation, and the loss follows an operation tombstone of 0.4.
  Each whole confirmation under 0.4 leaves one, so a cluster that began with 0.4 marks no loss after its first.

The other losses keep their marker, because the state cannot prove more. A sale under 0.2 that is refunded under 0.3 leaves, once 0.4 has
run, the same inventory checkpoint as both under 0.4, byte for byte (`TestRefundedSalesOfRulesVersions1And3HaveEqualStates`). The refund
frees the only ticket that shows its rules, the tombstones of a loss are equal under rules versions 2 and 3, and each migration sets its flag
in a new cluster too. The next whole confirmation is a redelivery in one run and new in the other. After a deletion, tombstones reuse
indexes, so their order proves nothing for the older shows.

The history ID of a cluster that 0.4 has bootstrapped does contain its first rules version. But it is a replica's metadata, which a restore
replaces, so the state machine cannot read it. The primary would have to log it before rules version 4 starts. That is not built.

**Not recorded.** No state says under which rules a cluster began. If version 0.3 has deleted every show with a record of 0.2, the state
equals that of a cluster that began with 0.3, whose callers must keep working. A command of 0.2 that is redelivered there can apply
to seats that the same reservation takes in a later show.
