# 10040: A second payment for one order

**Problem.** Two browser tabs confirm one order, each under its payment's ID. The second found every seat sold, got `repeated`, and its caller captured it. Both
redeliveries then got `already_applied`. The reference model and the promise check agreed with the inventory, because all three had the same rule, and the search of
redeliveries read only the feed, in which a second payment changes nothing.

**What must be known.** The redelivery of a sale with an ID ends at its tombstone. So an unused ID that finds a sold seat is another payment if that sale had an ID, and may
be the same payment if it had none. One bit per ticket decides it.

| Option | Cost | Verdict |
| --- | --- | --- |
| Reject every unused ID that sells nothing | None | A caller that adds IDs to a queue of confirmations voids its only payment. |
| A tombstone per reservation that says "paid" | One more record and probe per sale | It cannot tell which seats, and an order can have several payments. |
| An array beside the tickets | One more cache line per sold seat | |
| A bit in the ticket | None: the byte of `IsCounted` had seven free, and the line is being written | Chosen. |

**Cases that the first design missed.**

- A sale without an ID and then two payments: both would get `repeated`. So the first ID adopts the sale and sets the bit.
- One chain can address a seat twice under one ID, as `confirm` and then `confirm_reservation`. Such a seat is that payment's own.
- A received seat has no sale in its new reservation. If it counted as a sale without an ID, one gift would let a second payment for the rest of the order pass. It counts as paid.
- A transfer has the same mistake: a resale's second payment got `repeated`. It now gets `reservation_conflict`, as with other user data. A derived ID counts as none.
- Refunds and exchanges were right: their second ID finds no seat. Compacted reservations have no sold seat.

**Partial overlap.** A confirmation that names a paid seat and a held one is rejected, since its payment covers both. `confirm_reservation` names no seat, and is how a later payment buys
added seats, so it is rejected only if it sells none. The cluster cannot see that such a payment's amount includes the earlier seats; a caller that wants that check names them.

**Upgrade.** Tombstones are digests, so no sale of rules version 5 can be traced to its ID. It counts as a sale without one, and one further payment can still get `repeated`.

**Checks.** `TestNoOrderIsPaidTwiceAndNoVoidedPaymentBuysASeat` searches every history of 15 steps with a caller that captures and voids: 227,000 histories at depth 4, in 2.3 s on three cores. Under rules version 5 it finds
33 violations among 780 histories. The promise check's redeliverers send second payments and voids. In an upgrade they now run from the start, and with payment IDs from rules version 6.
