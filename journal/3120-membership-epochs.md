# 3120: Changing the members online

## Problem

The replica count was fixed in about 80 files, and growing from 3 to 5 took a restore. Raft's change of one server at a time assumes
that disks do not roll back. Here they may, and then they also forget the membership. Two things break:

- A recovery is known only to a quorum of the voters that verified it. With A, B, C, D, replica A recovers through B and C. After E
  joins, A's old process, D and E are a majority that knows of no recovery.
- An old disk can be verified by peers that have missed the change.

## Options

| Option | Verdict |
| --- | --- |
| Joint consensus | Every rule of generations, watermarks and seals would need a second form. Not built. |
| Epochs; a recovery that sees an undecided change satisfies both sets | Safe, but a poll then has two quorums, and a promoted learner needs a rule of its own. Not built. |
| **Epochs; the change names one generation of each member** | Chosen. Each epoch is a fresh instance of the old protocol, as a fork is (2060). No other rule changes, and learners use the voters' recovery as it is. |
| Learners change without an epoch, in the system state | It saves one view change, but the metadata could then lag the log, and the primary would need a second source for the membership. Not built. |
| A message type for the membership | Messages of a later epoch would be dropped until it arrives. Every message has it instead: 75 bytes for three members. |
| IDs as array indexes | It limits the members of a cluster's whole life to the size of the arrays in each message. |
| **Slot = ID modulo 12** | Chosen. An empty disk and a gateway find the slot without a lookup. `member add` skips an index whose slot is in use. |

The ID is the replica index, so certificates, directories and the catalog needed no change. `initial_replica_count` keeps the
identity of disks and links constant, and still refuses a file to which someone has appended voters. The epoch is the view divided
by 10^10, so positions, watermarks and gateways order epochs without knowing them.

## Details that are needed

- **The empty prepares after the change inherit its flag,** and the commit stops before them. The next epoch
  may commit them. I first truncated them, until a mutation test showed that rule to be unnecessary.
- **The change commits only once the metadata has the next membership.** A restart reads no committed prepare.
- **A seal needs a durable epoch,** or its witnesses could be those of other voters.
- **A forced quorum cancels an undecided change** by beginning an epoch.
- **A removal is a demotion and then a second change.** That needs a commit in the new epoch, so a voter leaves only after the handover.
- **The voters grow by one per change, and to five only if all are current.** Two old disks of five could otherwise revive an epoch of
  three, together with a voter that has missed its end.

## Model

`TestEpochModel` searches one change exhaustively, with reboots, moves, empty and old disks, copied seals and resumed processes on any two
replicas. Its quorums are atomic. The races within a poll stay with `TestGenerationModel`, because a poll never spans two epochs.
It omits competing changes, which are ordinary view changes, and a third epoch. The simulator has both.

No state violates the final rules: 31 million in all, with four faults for unchanged voters and for one replacement, three for 3 to 4,
3 to 5, 4 to 5, 4 to 3 and a switch of all three, and two for 5 to 6, 5 to 3 and 6 to 3 (`-epoch-model-bounds`).

**It refuted three versions of the design,** none of which 1,800 simulator seeds had:

1. An erased disk recovers through two peers that hold the undecided change, while the next epoch commits elsewhere. The replica
   called itself verified, which ends a bad disk under the assumptions. So a second disk could be erased, and the next epoch lost
   an op. Refusing such a recovery deadlocks after a power loss.
2. The first fix looked for the change in the replica's own log. An old sealed copy passed it, since a seal fetches no log. Now each
   poll reply says whether its log has an undecided change. The replica votes, reports itself as unverified, and is verified again.
3. I had claimed that growing by one needs no assumption about the old voters. With four of them, a resumed process and a voter that
   missed the change verify an erased third. The guarantees now state when five voters tolerate their second bad disk.

Six weakenings each give a violation.

## Simulator

The `-members` applications change members every 5 to 80 ms, and aim faults at each change. They found:

- The last message to a removed member was sent before an unnamed process gave up its verification.
- A replica whose known members were all gone never got the record of a fork, which went only to peers in contact.

After those fixes 8,900 seeds passed. Ten mutations of the rules in package `vsr` each fail a scripted test.

## Under load

One run of `tour` at 300,000 requests/s with 8,000 clients, on 24 busy cores, grew from 3 to 5 voters and removed the primary and one
more. No request failed. The eight view changes took 2 to 35 ms, and none was among the ten longest stalls, which had 54 to 143 ms.
The run's p99 was 242 ms, and was not attributed. Its final comparison of the replicas failed, because it asked a removed one.

## What remains

- **`packlog bench` and `tools/localcluster`** neither change members nor follow a change.
- **A standby region.** The primary sends each prepare to each learner, and gateways fan out to learners too. To cross the WAN once,
  mark remote learners, skip them in `prepareSender` and in `transmitPack`, and let one of them relay. Reads, feeds and uploads prefer
  any learner, and must then prefer a near one. A planned switch is `member promote ... --demote ...`. A forced promotion is
  `ForceQuorum` with other voters: `getForkMembership` returns them in a new epoch, and the founders are a majority of those.
- **Four and six voters after a power loss.** That changes `findRecoveryWaitReason` within one epoch. `visitRecoveries` has the same rule.
- **Addresses** are only in the cluster file, so a change needs a copy of it on each node.
