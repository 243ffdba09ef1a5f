# 1360: A delayed claim fenced the trusted process that had made it

**Found by** simulator seed 1360100. A rebooted replica claimed a generation in a message that the network delayed. It was trusted, which replaced the
claim with a lower one, and served in a bare majority. When the message arrived, it had to recover again, and the cluster waited. Nothing was lost.

**Cause.** `isDelayedClaim` ignored only the claims of other processes, because a process never lowered its claim before [entry 968](968-six-faults.md).

**Fix.** A peer also ignores an unrecorded claim if it has a later message of the same process.

**Test.** `TestDelayedClaimThatTheTrustHasReplacedFencesNobody` failed before. It was not run on real processes, whose links keep the order of
messages within one connection.
