# Deleting a show safely

## Problem

On 2924e55, `delete-show --force` deleted an open sale, and 2,862 paid confirms failed. The ID could be used again, so a hold by
label that raced with the replacement took other seats than it reported (31 of 200 tries), and a redelivered deletion or purchase
applied to the new show. An order with holds in two shows silently lost those of the deleted one, and a confirmation of the whole
order sold the rest.

## Decisions

Rules version 2 needs a closed sale for every deletion. `force` keeps its meaning, so no deletion that was refused is now accepted.

| Record of deleted IDs | Verdict |
| --- | --- |
| An incarnation in each event | Every caller would have to send it, and old clients cannot. |
| A bitmap of all 2^32 IDs | No limit, but 512 MiB that the simulator's heap stores would make resident. |
| Keep the show's entry | The least code, but a cluster would end after 4 million shows. |
| **One 64-bit bitmap per used range of 64 IDs, in a hash table** | Chosen. A range counts as one show, so the default limit covers 67 million consecutive IDs. |

Five more levels of the same bitmaps make an ordered set. That lists shows by ID, and three levels list a show's sections, so a read
of a show whose section has ID 65535 no longer probes every ID. Listing in table order needed no index, but the reference model
cannot reproduce that order. A scan for the next ID costs the whole table per page.

| Holds in a deleted show | Verdict |
| --- | --- |
| Refuse the deletion while a seat is held | An expired hold of a live order would still vanish. |
| A mark on the reservation | Every reader needs a new rule, and a new operation must clear it. |
| **Keep them as expired tickets without a section** | Chosen. The existing rule retains an expired ticket while its reservation holds a seat, and old clients see it. |

An ID that was deleted under rules version 1 left no record, and can be used once more. The HTTP API therefore keeps its check of
the incarnation.

## Tests

These fail with the rules of 2924e55: `TestDeletionNeedsAClosedSale`, `TestIDOfADeletedShowIsNeverReused` (both get `ok`),
`TestOrderKeepsItsHoldsOfADeletedShowAsExpired` (2 seats of 4) and `TestOrderThatSpansADeletedShowIsNotSoldInPart`.
