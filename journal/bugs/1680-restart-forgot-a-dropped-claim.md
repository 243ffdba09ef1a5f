# 1680: After a restart, a replica's own claim discarded its trust

**Found by** simulator seed 1800719. A replica claimed a generation, and was trusted while it heard no peer, which replaced the claim with a lower
one ([entry 968](968-six-faults.md)). It lost power and was trusted again. A peer then reported the first claim, the trust was discarded, and the
majority waited for the fourth replica, which the simulator had cut off on purpose. Nothing was lost.

**Cause.** The replaced claim was kept only in memory, so the next process took it for that of a process on another machine.

**Fix.** The metadata has it. The trust then becomes pending, as it does without a restart, and `recover --trust-disk` repeats it.

**Cost.** 8 more bytes of metadata, which earlier releases ignore. A lower claim from another machine looks the same, so it too makes a trust in
that disk pending instead of discarding it, now also after a restart.

**Test.** `TestOwnDroppedClaimDoesNotDiscardTheTrustAfterARestart` and the seed failed before. It was not run on real processes.
