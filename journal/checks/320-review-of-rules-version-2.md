# 320: Review of rules version 2 and the tour features

A model that wrote none of this code read it, and used it on a local cluster through HTTP, the CLI, both clients and the CLI of
release 2924e55. The verdicts are model-labelled.

## What held

| Area | Replayed |
| --- | --- |
| Redelivery | Five of the six known histories of refunds, exchanges and purchases |
| Deletion | An open sale, a reused ID, and an order with a deleted show, the first and last also with the old CLI |
| Seats | A row that a second import extends, doubtful adjacency and labels, the decisive rejection of a search, a longer timeout, `blocked=no` |
| Access | A cross-origin write, `dev` in a running directory, the revocation after two renewals, the constraints for a host `tickets`; another channel's lookups, lists and keyed writes |
| Seat maps and feed | 210 maps, 207 of them as changes, equalled 2,998 labelled changes at their offsets while each replica was paused in turn. |
| Restore | The snapshot with its channels, allocations, limit scopes and deleted IDs survived, and an overdue hold had expired. |

Not replayed by hand: histories that start on 2d8a5a7, the flood of keys, shared work limits, clock faults, suspended holds and a
recycled feed offset. The gateway refused a keyed retry during a paused majority, so that attempt did not reach the deadline rule.

## Faults

Each has a test that failed before its fix.

| Steps | Got | Fix |
| --- | --- | --- |
| `confirm_reservation` finds every seat sold. Hold another, and redeliver it. | The new seat is sold, even with an operation ID. | `repeated` uses the identity. |
| Confirm an order, let a later hold expire, and redeliver. | `hold_expired`, on which the caller voids an applied payment | `operation_id_required` |
| The same operation ID with other user data | `already_applied` | The data is an argument. |
| Exchange out of a show with `refund_reservation`, delete it, and redeliver. | A second refund | The chain's new shows keep the identity too. |
| An admin exchanges all seats of a reservation of channel 3. | Channel 0 reads its IDs, and channel 3 is refused. | A chain keeps its reservations' channels. |
| TypeScript: `applyAll` with `refund_reservation` and a `show` | Every show is refunded. | The encoder sets the flag. |
| Repeat `packlog transfer --reservation` after another sale. | That seat moves too. | A default operation ID |
| Repeat `import --paused` on a cancelled show. | It is paused, and so accepts confirmations. | It stays cancelled. |
| `block`, `unblock`, `set_seat_class` | The result names seat 0, for the first two also on 2924e55. | It names the event's seats. |
| `packlog extend` or `release` of a whole reservation | Every seat has the earliest expiry; an expired, resold seat is `free`. | Each range has its own. |
| `accessible=false` in a named hold or a count | Ignored | Refused in HTTP and the CLI |
| A list of sections over HTTP that exceeds one work budget | `work_limit_exceeded` at every attempt | Further requests, with derived keys |
| `set-class --json` of more than 4,096 seats | Several JSON values | One |

## What failed, and what remains

A misspelled price level in a list is skipped if another choice succeeds. A rule that ended such a search in the state machine was
removed again: the events of a request are independent, and the auditor, which relies on that, failed 15 of 3,000 seeds.

A whole confirmation or refund that names no show can apply again once the shows that recorded it are deleted, if the reservation
has taken other seats outside its chain. Excluding that needs a record per order that no deletion frees.

## Times

Medians of 9 to 15 calls in ms, on one machine with a load of about 50. A CLI command that changes nothing takes 28.

| Operation | Go | HTTP | CLI |
| --- | --- | --- | --- |
| Confirm an order of 2; 256 seats | 1.9; 2.0 | 2.4; 2.8 | 34; 44 |
| Refund it | 1.6; 1.8 | 2.7; 2.8 | 33; 46 |
| Best available over 4; 64 choices in 51,200 seats, by label except in Go | 1.6; 2.4 | 4.9; 5.2 | 37; 38 |

With correct seats in its results, `set-class` of a section of 65,536 seats read every label and took 611 to 711 ms. It now reports
the section, in 69 to 78 ms.
