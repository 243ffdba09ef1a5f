# 220: The identity of a sale

## Problem

Rules version 1 took a refund for new whenever its reservation had the seats. Once a seat had returned, by an exchange, a
transfer or best available, a redelivered refund or exchange applied again. The reference model had the same rule, and the
auditor counted only seats taken, so neither noticed.

## Options

| Option | Fault |
| --- | --- |
| Require an operation ID | Every refund of a released client fails. |
| A reservation never gets a lost seat again | One rule and no new field, but it forbids the return of a gift and the exchange of 2 pool tickets for 4. |
| A digest of the chain's bytes | Version 1 did that for growing exchanges. Another timeout makes another digest. |
| A seat that has returned needs an operation ID | A released client could exchange 2 pool tickets for 4, and then never refund the first two. |
| **An optional operation ID; without one, the kind and the seats** | Chosen. A released client is refused only where its event equals an applied one. |

An event is new if it is the first of its kind for at least one seat, because an applied event has marked all of its seats.
A chain whose refund is new is new as a whole, which replaces the digest of exchanges.

A redelivery with an ID gets the rejection `already_applied`, not `repeated`: its effect may have been undone since, and a
success would let the rest of its chain run.

Best available could return a refunded seat. Its confirmation would then be ambiguous, and fail after the payment. So the hold
is checked against the seats that it takes, and the search runs once more without the lost ones.

Version 1 recorded no kind, and for a best available seat only the order line. Such a loss counts as every kind and every
seat. Inferring the seat from the gaps in the line's remaining tickets fails after an exchange onto the same line.

Version 0 did not record which tickets one event had held, so a part of its hold looked like a whole one. Tickets now carry a
bit that says that their joins are exact. Without it, a held neighbor from the same second makes the retry a conflict.
A hold with a longer timeout is a conflict too; extending it would let a redelivery prolong a hold.

## Evidence

`TestNoStepAppliesTwice` runs every sequence of 28 steps in a pool and 30 in a seated section, expiry and the upgrade among
them, and continues after each step that has an effect. Its property reads only the recorded changes.

| Rules | Steps before the last | Histories | Violations |
| --- | --- | --- | --- |
| 1, seated | 4 | 66,360 | 256 |
| 2, and 1 upgraded to 2; both kinds of section | 4 | 373,774 | 0 |
| The same | 6 | 15,256,458 | 0 |

Every test of `internal/inventory/identity_test.go` was run on the source of 2924e55 and failed: the redelivery was `ok`, the
smaller or longer hold was `repeated`, or best available took the refunded seat. `TestRulesVersion1EqualsTheRelease` pins the
results, changes and state of version 1 to digests computed by that source.
