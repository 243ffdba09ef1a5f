# 8304: A search in another group repeated a hold of 0.5

Left open by [7407](7407-group-of-a-sale-after-the-upgrade.md). [7017](../checks/7017-check-of-the-arguments.md) named the fix.

**Effect.** After the upgrade, `hold_in_show` in another group got `repeated` with the seats of an earlier hold.

**Cause.** Rules version 4 did not record the groups that a section left, so the search may be a retry, and it was taken for one.

**Fix.** It gets `operation_id_required`, the status of a call that may be a redelivery, which is true after both logs and tells the caller not to void. A conflict would be false for the
retry. A new status would be unknown to the clients of 0.5. If the section is in the named group, the answer is still `repeated`.

**Tests.** `TestSearchInAnotherGroupDoesNotRepeatAHoldOfRulesVersion4`. `TestRetryIsNoConflictIfItsSectionLeftItsGroupBeforeTheUpgrade` and
`TestGroupOfASaleIsComparedIfItsHoldFollowsTheUpgrade` expect the refusal instead of `repeated`.

**Cost.** The caller of a true retry, whose section has left its group before the upgrade, must look the reservation up.
