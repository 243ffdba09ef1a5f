# 4140: Recovery with one voter absent, and the reply of an old process

## Problem

After a power loss everywhere, a recovery needs all peers. With four voters a commit has three copies: one may be absent and one
old, and one remains. Six have the same margin. So all peers but one, in any status, seemed to suffice, and four and six voters
could resume by themselves.

**That rule loses a committed op, so it was not adopted.** The search also found a loss under the existing rule.

## The models first accepted it

| Model, with the new rule | Bounds | States, none with a violation |
| --- | --- | --- |
| Generations | `4,3,3`, `4,4,2`, `6,2,2`, `6,3,1` | 7.5 million |
| Epochs | Four voters with three faults; 3 to 4, 4 to 5, 4 to 3, 5 to 6 and 6 to 3 with two | 5.4 million |

Both counted a replica whose old process had resumed as bad until its next verification. The guarantees and the simulator count it
only until that process *stops*. The current process then continues as a good disk, without the claims that the old one has recorded.
The count of copies above covers ops, but a recovery must also leave its claim with every majority.

## Counterexamples

B0 is an old process of B, and B1 the current one. The primary is cut off at first.

| Four voters, primary D | Six voters, primary F |
| --- | --- |
| A reboots with a fast clock, and recovers through B0 and C. B0 stops. | A is paused. Its replacement recovers through B0, C, D and E. B0 stops. |
| A moves. It recovers through B1 and D with a lower claim, and commits an op with them. | The replacement, C, D and E commit in a new view. |
| A returns to its first machine, whose watermark has the highest generation and is confirmed. | The old A resumes. C is erased, and recovers through it, B1 and F. |
| B gets an old disk, and recovers through A and C. They serve without the op. | Those four commit another op in the earlier view. |

`absent_voter_test.go` runs both on the real code. They pass, and with a prototype of the rule two logs commit. The generation model
now has that stop as a fault. It finds a violation of the rule for four voters, and none without the rule in 1,076,891 states.

| Repair | Verdict |
| --- | --- |
| An old process does not reply | Adopted for the loss below, but it does not suffice. If B0 was paused in its own recovery with a claim above that of B1, it never learns that it is old. The tests use that variant. |
| The quorum accepts only a claim that directly follows the generation that it knew, as for a seal | A disk keeps only the highest generation of each peer, so one more reboot erases the evidence. Not built. |
| Six voters need four verified peers | It ends today's recovery with two peers down, and does nothing for four. Not built. |
| Count such a replica as bad until its next verification | That is the table above. It gains availability by tolerating less than today. |

## A loss with three replicas

A seals with the witness B1. It starts while B0 answers instead, recovers through B0 and C, and commits with C. B0 stops. An old copy
of the sealed disk then starts beside B1, which accepts the seal, and they serve without the op. One disk was bad at a time.

**Fix.** A process that has lost its watermark and knows a later generation of its own answers no recovery until it has recovered.
B1 is then the old process. Two such processes answer each other, or five replicas would deadlock. That is safe, because the requester
is then one of the bad disks, so the good repliers still intersect every majority. The cost is that a recovery from all peers waits
for that of the old process.

`3,5,2` includes the new fault, and passes with 7,397,027 states. The bounds of `.ci/run` have too few faults for it, so the old rule is
a weakening with a fixed sequence. 140 sequences of six faults around that stop pass with three and with four replicas.
The epoch model does not have the fault. The simulator stops an old process as soon as it is
fenced, and so never saw this loss.

**Left open, and fixed in [5200](5200-recovered-before-verified.md):** the same sequence if B0 was unverified when it paused (`TestKnownBugUnverifiedOldProcessAnswersARecovery`). Every
replica then has the inputs of a power loss, or of a return to an old directory, which the assumptions count as bad until it is verified.
Serving only once all repliers are verified would close it, but each restart after a power loss would then wait for its slowest disk.
