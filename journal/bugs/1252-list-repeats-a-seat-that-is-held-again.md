# 1252: A list repeated a seat that was held again between two pages

**Found** during the fix of entry 1120. Page 1 lists a seat, which is then released, refunded or expires. Another reservation holds
it, and a later page lists it too.

**Cause.** Each page was correct for its own state, and only a transfer restarted a list.

**Fix and cost.** Those of [1251](1251-list-fails-during-steady-transfers.md), whose runs on real processes include this case.

**Test.** `TestListHasASeatOnceThatIsHeldAgainBetweenTwoPages` was an expected failure.
