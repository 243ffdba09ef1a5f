# 1252: A list repeats a seat that is held again between two pages (open)

**Found** during the fix of entry 1120. Page 1 lists a seat, which is then released, refunded or expires. Another reservation holds
it, and a later page lists it too.

**Cause.** Each page is correct for its own state, and only a transfer restarts a list.

**Test.** `TestKnownBugListRepeatsASeatThatIsHeldAgainBetweenTwoPages`. The case was not run on real processes.

## Why it stays open

A restart after each freed seat would make lists fail during a sale, as 5 transfers per second already do (entry 1251). The fix that
is left to try is that entry's; it was not attempted.
