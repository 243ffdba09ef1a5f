# 10041: A rejection before the log

**Problem.** A node resolves labels before it logs a write. A purchase that got 404 left no record, so its redelivery bought the seats after an import, for a voided payment.
[8300](8300-final-rejections.md) covered one case, a removed seat, by a dry run, because the record's key needs the seats.

| Option | Verdict |
| --- | --- |
| Answer 503 for every unknown label | A mistyped label would be repeated for ever. |
| Key the record by the labels' text | The redelivery's events carry indexes, and may come through another interface. |
| Cancel the order | It frees seats that the buyer still wants, and needs the right to release. |
| A new operation | It needs a name in scopes, clients and every checker, and a success that changes no seat. |
| A flag on the confirmation, which is always rejected | Chosen. Scopes, channels and the check of used IDs apply unchanged, and to a checker it is a rejection like any other. |

The record's key is the reservation, the operation, its ID and the sender's scope. A void of a used ID gets `operation_id_conflict`, so the check and the record are one step: if a concurrent delivery
has applied meanwhile, the node answers 503, and the repetition gets `already_applied`. It also answers 503 under earlier rules and while `ended_holds` is full.

All payments of the request are voided, also those of chains whose labels resolve, because the caller sees one 404. That includes requests with an idempotency key, which lasts only ten minutes, and
`class_not_found` for a search beside a purchase, which was a third way to the same bug. The dry runs of 8300 are gone, with their five exceptions.

**Cost.** A corrected label needs a new operation ID. A 404 of a purchase takes one more op, and one record for an hour.
