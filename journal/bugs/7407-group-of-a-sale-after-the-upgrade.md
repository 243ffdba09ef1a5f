# 7407: A search in another group repeated a sale for 7 days after the upgrade

Found by the author of [6409](6409-repeated-search-in-a-group.md), a model, which stated it as a cost.

**Effect.** For 7 days and an hour after the upgrade from 0.5, `hold_in_show` in another group got `repeated` for any sold order line.

**Cause.** A sold ticket lacks the start of its hold, so every one might have preceded the upgrade.

**Fix.** During that time, a confirmation saves for each ticket of an order line whether its hold followed the upgrade.

**Test.** `TestGroupOfASaleIsComparedIfItsHoldFollowsTheUpgrade`. **Cost.** Array 274, with one byte per ticket.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted some or all of this, and [8304](8304-unknown-group.md) has the fix.

For a hold of 0.5 (`TestKnownBugSearchInAnotherGroupRepeatsAHoldOfRulesVersion4`), take two logs. In one, the section is in `upper` and the hold names `upper`. In the other,
the section is in `lower`, the hold names `lower`, and the section then moves to `upper`. Both leave the same state under rules version 4, and the ops may be recycled. A hold
in `lower` is a new search after the first, and a retry after the second, which must get `repeated`. The first version of 6409 refused both, and so failed true retries.
