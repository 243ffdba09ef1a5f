# 10210: Check of the payments

Model-run, by a tester who wrote none of the checked code, from the manual, on three replicas and a gateway. The same tester wrote the fixes below.

## Found

| | History | Result | Now |
| --- | --- | --- | --- |
| 1 | An order is paid, and exchanged with the ID on the refund, as the manual asks. A second payment arrives. | `repeated`: **charged twice,** in 127 exchanges of one run. The same followed any chain of confirmations or transfers in which only one event had the ID. | Fixed |
| 2 | A purchase of holds and `confirm_reservation` is paid. A second purchase has the same holds and one more. | `ok`: **the first seats are charged twice.** With `confirm` it was rejected. | Fixed |
| 3 | A second transfer gets `reservation_conflict`, the seats are transferred back, and it is redelivered. | `ok` for a voided payment | Known issue |
| 4 | A rejected `confirm_reservation` is redelivered with its ID, but without its show. | `ok` for a voided payment | Known issue |
| 5 | Java subscribes from `first` through a gateway of 0.6. | 400. Python and TypeScript omit the parameter. | Fixed |
| 6 | The tour's ledger starts from `oldest`. From reading. | It would omit recycled sales without an error. | It starts from `first`. |
| 7 | A keyed import is retried after its conflicts were overwritten. | `value_conflict_count` is 1, and was 4. | The manual says so. |

**Why the tests missed 1 and 2.** The rule, its reference model and the search of histories all gave every confirmation of a chain the ID, or none, and their only purchase named its seats.

**The fixes.** Any ID of a chain marks the tickets that it confirms, as it already names the payment of a rejection. An event without an ID is *rejected* only if the same operation has one in
its chain: otherwise a redundant `confirm` before a refund with an ID would fail. That rejection first became `operation_id_required`, which tells the caller not to void; the differential test showed it.
For 2, the confirmation compares its paid tickets with the results of the chain's holds, which covers order lines and pools without a second search.

3 stays because a final rejection would break a caller that repeats a transfer under one ID after `not_confirmed`. 4 stays because the record must let a payment buy other seats.

## Checkout under faults

Twelve threads each hold an order (`hold_in_show`, best available, or a pool) and deliver 1 to 3 payments twice, concurrently. Some orders expire, are cancelled meanwhile, or are paid before their hold.
Then some are refunded, transferred, exchanged or held again, most get a late payment, and all payments are redelivered in random order. Each delivery draws its client: Go, TypeScript,
Python, Java, plain HTTP or the command line. Go's `HTTPClient` has no confirmation. No caller skips a settled payment.

The run rolls from 0.6, and then twice kills the primary, pauses the primary and the gateway for 3 s each, and kills the gateway. The record of captures and voids is compared with the feed and
with a lookup of every reservation.

| Build | Orders begun under rules 6 | Charged twice | Orders begun earlier | Charged twice |
| --- | --- | --- | --- | --- |
| Before the fixes | 1,105 | 127, all exchanges | 938 | 560 |
| With the first version of the fixes | 934 | 0 | 877 | 460 |
| With all fixes, without an upgrade | 1,147 | 0 | | |

The last column is the bug of 0.6, which lasts until rules version 6 starts. In the last two runs (13,184 and 8,331 deliveries) no payment was both captured and voided, no voided one bought a seat, no sale lacked
its capture, and the feed equaled the tickets. The first run has no such comparison, because its script gave `tail` a wrong flag.

## No fault found

- Purchases with an unknown seat, section, range, level, group or show, with and without a key, stay rejected after the import. So does a confirmation from the command line.
- `hold_in_show` in pools: limits, retries, expiry, a new attempt, a paused allocation and the counts.
- Imports: conflicts, `--overwrite`, `--dry-run` with `--show`, keys, seven that were killed and repeated, and six files with `--odd-even-up-to`.
- `credentials add` refuses `--reservations any` without a channel.
- After recycling, `tail`, plain HTTP, Python, TypeScript and Java fail from `first`, and succeed from `oldest`. A gateway of 0.6 still starts at the oldest change without an error.
- A gateway or a command of 0.6 reports `customer_id_required` as the status `97`, with 409 or exit code 2.
- The reproducers of the import, the opposite sides, `tail`, the autovacuum and the stalled disk show no fault. Of the five checkout findings, the second payment and the pool are fixed.
  Equal ranks, a presale seat that is refunded after a move, and the allocation of sold pool tickets are unchanged.

Not checked: TLS and scoped credentials, full tables, and the client libraries of 0.6.
