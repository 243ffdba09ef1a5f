# 160: Successes that did something else, in the interfaces

## Problem

Trials as a new user found commands and HTTP calls that reported success for an effect other than the one asked for. They
have three roots: an input with two readings was given one silently, a step of a multi-step command was skipped, and a
multi-step command exposed an intermediate state.

## Cases

| Case | Fix | Test |
| --- | --- | --- |
| `import --paused --customer-limit` ignored on an existing show | One linked chain of settings, before any other write | `TestImportAppliesSettingsToAnExistingShow` |
| Blocked seats holdable during an import into an open sale | Staging, below | `TestBlockedSeatsAreNeverFreeInAnOpenSale` |
| `confirm --reservation` sold half an order | The state keeps the expired line; `release --expired` removes it | `TestOrderWithAnExpiredHoldIsSoldInPartOnlyOnPurpose` |
| A quantity from a seat label ran into the next row | The labels of the whole range are checked | `TestBadInputIsNamed` |
| A JSON field twice, in any case | Rejected | `TestBadInputIsNamed` |
| `"k1"` and `k1` were two keys | An RFC 8941 string is unquoted | `TestQuotedAndBareKeysAreOneKey` |

Further cases that the search found:

| Case | Test |
| --- | --- |
| `refund --reservation R --seat "$UNSET"` refunded the whole order, and `hold --seat ""` took the best available seat. `--user-data ""` dropped the payment reference. | `TestAmbiguousFlagsChangeNothing` |
| `--row A --seat 1 --row C --seat 2` held C-1 and C-2. `--seat 1,5 --quantity 2` held four seats. | The same |
| `extend --reservation` skipped an expired line and succeeded. | `TestOrderWithAnExpiredHoldIsSoldInPartOnlyOnPurpose` |
| `import` exited 0 although a seat to block was held; it went on sale again at the expiry. | `TestImportReportsWhatItDidNotDo` |
| A query string on a write was ignored, and a repeated query parameter kept its first value. | `TestBadInputIsNamed` |
| TypeScript encoded an undefined show, seat, timeout or recipient as 0. `getReservation` could omit a seat of more than 64. | `operations.test.ts` |
| A show's listing took every failed section lookup for an absent section, which includes the new `work_limit_exceeded`. | `TestShowNeverOmitsASectionThatExceededTheWorkLimit` |
| Once a show can be deleted and imported again, a cached label names another seat. | `TestLabelsOfADeletedShowAreNotReused` |

The Go client's operations take positional arguments and reread a large reservation; the search found nothing there.

## Import into an open sale

| Option | Verdict |
| --- | --- |
| Pause, import, reopen | Buyers get `sale_paused`, and an interrupted import leaves a live sale paused. |
| Link only the manifest's blocks to the creation | Scattered blocks exceed 64 events, and aisles would still be missing for a moment. |
| **Create new seats blocked; link each label to its unblocking** | Chosen. A seat without a label is known to be staged, so a repeated import completes it. |

One chain blocks 3,968 seats, so a larger section grows in steps. The first version wrote the sections concurrently; after
an interruption the next import then gave them other IDs, which `TestInterruptedImportIsCompletedByTheNext` caught.

## Repeated JSON fields

`json.Decoder.Token` takes 11.6 µs for a hold's body, a tenth of the request. A scan of the already validated bytes takes 0.43 µs.
A lone field in another letter case stays accepted, because existing callers may send it.

## The label cache

| Option | Verdict |
| --- | --- |
| Expire entries after a second | A script deletes and imports a small show in less. |
| No cache | Two to three more commits per write, and 200 more lookups per 64 seats. |
| **Key entries by the show's incarnation, read once per request** | Chosen. One more commit for a request with labels. Nothing is invalidated, so no fill races with a purge. |

A write that is still under way while its show is deleted and imported again addresses the new show by index, as any
write by index does.
