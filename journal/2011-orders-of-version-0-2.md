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

**Not recorded.** No state says under which rules a cluster began. If version 0.3 has deleted every show with a record of 0.2, the state
equals that of a cluster that began with 0.3, whose callers must keep working. A command of 0.2 that is redelivered there can apply
to seats that the same reservation takes in a later show.
