# 766: One refusal made an offset count as lost

Found by a model-run test of the change feed. One 410 and two 503 gave `offset_not_retained`, because the joined error
matched if any part did.

It now matches only if every replica answers 410 in one round, or the serving history is another one. Cost: while a
replica is down, an offset that is really lost gives a plain failure after `Timeout`.

`TestOffsetIsLostOnlyIfEveryReplicaLacksIt` failed before the fix. In the original case the fifth consumer is now
served. In a copy with separate archives, whose replaced replica lacks the offset, `tail` exits with 1 and HTTP says
`unavailable`.
