# 9300: The error of a read that was behind at a fork named an offset beyond its position

**Found by** a model-run test of the core.

**Effect.** `tail` without `--follow` had a slow reader, and a promotion lost the end of its range. Its error named the offset after the fork.
A consumer that resumed there skipped 131,582 of 150,966 retained events.

**Cause.** The error always named the first op after the fork, on the assumption that a subscription before that op follows the fork. One with `StopsAtEnd` does not.
[8611](8611-subscription-skipped-after-two-forks.md) had removed only one other way to that error. A third, found by the same test, was a second fork without a primary at the end of the comparison.

**Fix.** `forkError` names the earlier of that op and the position of the subscription, and no offset if there is no position yet.
After a comparison the subscription starts a new round of attempts, instead of failing with the verdict from before it.

**Tests.** `TestErrorOfAReadWhoseEndIsLostNamesItsPosition`, `TestSubscriptionWaitsForThePrimaryOfAForkThatBeginsDuringAComparison`.
