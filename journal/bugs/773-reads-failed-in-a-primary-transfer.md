# 773: Lists failed during a primary transfer

Found by a model-run test of the change feed. Every replica refuses a read until the first commit of the new view, and
the node asked each once.

A round with a refusal is now repeated every 20 ms for up to 1 s. Cost: without a primary, such a read fails that much
later.

`TestReadIsRepeatedAfterEveryReplicaHasRefusedIt` failed before the fix. In the original case none of 2,726 lists and no
stream failed.
