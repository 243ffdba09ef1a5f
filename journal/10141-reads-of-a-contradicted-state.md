# 10141: A contradicted replica serves no unlogged read

**Problem.** Two replicas with different state hashes both served seat maps and lists until a third decided, which a stalled disk delays without a bound ([9305](bugs/9305-undecided-mismatch-stops-no-read.md)). One of the two is wrong.

**Rule.** A replica refuses unlogged reads from the checkpoint at which a peer begins to differ, until a majority has its own hash at that checkpoint or a later one. Logged requests go on, because a majority checks their results.

| Option | Verdict |
| --- | --- |
| Treat the mismatch as a disagreement | Rejected: it would stop the sales too. |
| Refuse only while that peer is live | Rejected: the peer that stops may be the intact one. |
| Count the peer's latest mismatch | Built first. The damaged peer also differs at each later checkpoint, so in the simulator the intact replica still refused 1 s after that peer had been outvoted, and had to wait for a further checkpoint. |
| Count the first mismatch of each process of the peer | Chosen. A peer that differs where a majority has this replica's hash is no evidence afterwards. |

The replica also asks the primary for a checkpoint while it refuses, because the third may have skipped the contested one, and an idle cluster has no other.

**Cost.** One damaged replica stops the unlogged reads of the intact ones that have seen its hash, for as long as the deciding replica's checkpoint takes.

**Tests.** `TestUndecidedMismatchStopsTheUnloggedReadsOfReplica0`, `TestContradictedReplicaRefusesReadsUntilAMajorityHasItsHash`.
