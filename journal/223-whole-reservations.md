# 223: Operations on a whole reservation

## Problem

To confirm or refund an order, a caller read its seats and sent a chain. That raced with other changes, ended at 64 ranges, and
had no identity: a repeated command acted on whatever the reservation had by then.

## Options

| Identity without an operation ID | Fault |
| --- | --- |
| None; require the ID | The simplest call fails. |
| That of its seats | A redelivery meets seats that were added since, and they look new. |
| The expected number of seats | A later order of the same size matches. |
| A mark on the sold tickets | It disappears with a refund, which would then need a third tombstone per ticket. |
| **The zero ID, with the selected show, recorded like any other** | Chosen. It costs a tombstone per order and show. |

A confirmation that finds every seat sold is `repeated` before its identity is checked, so an ordinary retry succeeds. In a
cancelled show it is `repeated` too, because a rejection would make the caller void a payment that is about to be refunded.

The exhaustive search of journal 220 has four further steps for these operations. With 6 steps before the last, none of its
33,366,560 histories has a violation.

The auditor first required that no seat is sold after a chain with a whole refund. That was wrong where the same chain confirmed
another seat, in 6 of 6,000 seeds. With that case excepted, 20,000 seeds pass.
