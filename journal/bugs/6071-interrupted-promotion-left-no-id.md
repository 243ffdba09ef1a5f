# 6071: An interrupted promotion left no ID in the record (N-refork-1 to N-refork-3)

Found by a model-run test of the fixes of `recover`.

**Effect.** After a promotion that was killed or exited with 3, a later one lost 10 of 10 sales: it got a lower fork number than a region with fast
clocks, or took a refilled standby or an unserved fork for proof that the promotion had never served.

**Cause.** The record had only the request of the fork, so each later run had to infer its fate.

**Fix.** A promotion records the ID as soon as one replica has entered it, which orders later forks, and records it as the latest history once a
majority has. If the cluster file lists the region as the voters, one absent replica suffices for the refusal. A command that ends before it sees its
fork still leaves no ID; two known issues describe that.

**Tests.** `TestPromotionOutranksAnInterruptedOneWithALaterWallClock`, `TestRefilledStandbyDisprovesNoListedPromotion`.

**Cost.** One more case needs `--abandon-inherited-log`.
