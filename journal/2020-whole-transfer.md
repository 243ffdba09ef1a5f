# 2020: The transfer of a whole reservation is one logged event

**Problem.** `packlog transfer` read the reservation and sent one `transfer` per range. Its repetition read another state, and so sent
other events under the same operation ID: `operation_id_conflict` for a transfer that had succeeded
([1742](bugs/1742-repeated-whole-transfer-conflicts.md)). No client library had the operation.

**Decision.** Rules version 4 defines `transfer_reservation`. It runs the existing `transfer` for each range of sold seats.

| Question | Options | Choice |
| --- | --- | --- |
| Atomicity | Check all limits first, or use the undo log of chains | The undo log. The checks of later ranges depend on the earlier ones (pool numbers, limit groups, quotas), so a dry run would be a second implementation of them. |
| Identity without an ID | The zero ID, as for a refund, or the ID that the command of 0.4 derives from the target | The derived ID. A redelivery across the upgrade is then recognized in both directions. |
| Its redelivery | `repeated`, `already_applied` or `operation_id_required` | The last. `repeated` needs the source's number of each renumbered pool ticket, which only a hash records. `already_applied` speaks for a whole chain. |

**Replay.** Defining operation 12 changes `TakesOperationID`, which the check of a chain's IDs reads before it rejects an undefined
operation. A chain with operation 12 would so have had another status than on 0.4. `maskOrderTransfers` prevents that.

**What failed.** Adding the operation to the generator's pool shifted every seeded stream, and a test that needs a rare violation of
rules version 0 no longer found it. An option enables it instead, in additional seeds.

**`already_applied` is a success** for HTTP (200) and the commands (exit code 0). With 409, a caller that reads only the status code voided
the payment of a sold order. The client libraries still return an error, since the result has no seats.

**Removed seats.** `set_capacity` cleared the blocks of the seats that it removed, but kept their labels, so they returned on sale
without an `unblock` in the feed. The slots now keep their blocks. Growth counts them, at one work unit per seat.
