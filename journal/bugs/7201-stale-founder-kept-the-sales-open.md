# 7201: The delayed message of a dead process kept the sales open after a lossy fork

**Found by** the simulator with forks that lose ops ([7200](7200-forks-that-lose-ops.md)), in about one seed of 500.

**Effect.** With `--no-old-disk`, a fork lost acknowledged ops and did not pause the sales. It was not shown on real processes. It needs a
message that arrives after its sender has died, and within one failure timeout of the command.

**Cause.** The initiator counts the founders with complete disks from the last message of each peer. That message may be from before the
peer's last acknowledgement, or from a process that an empty one has replaced since.

**Fix.** The command passes that option on only if the replicas that have just answered it with complete disks intersect every majority. It selects
the latest of their logs. A check in the initiator alone was rejected: even a reply to its recovery poll can be older than the peer's last op.

**Test.** `TestSalesStayOpenOnlyIfTheAnsweringDisksIntersectEveryMajority`. The simulated operator calls the same function.

**Cost.** A damaged disk no longer counts even if the selected log covers its damage, so such a fork pauses the sales.
