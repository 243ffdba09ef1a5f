# 4050: The tail of the tour

**Problem.** `tour` held its rates, but with a p99 of hundreds of ms, at under a third of the rate that the replicas carry alone ([3001](3001-class-commands.md)).

An HTTP write has an earlier deadline than a binary request, and a pack has one. So each change between them ended a pack, which then left without pacing.
They now share packs. The benchmark also let the replicas use the gateways' CPUs, which have no time to spare.
