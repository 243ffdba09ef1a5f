# 5200: A replica has recovered before it is verified

## Problem

[4140](4140-recovery-with-one-absent.md) left a loss. B0 is paused while unverified, and B1 replaces it. B0 resumes, answers the recovery of A, and stops.
B1 never learns the claim of A, so it later accepts an old copy of the disk of A. B0 cannot know that it is old.

To A and C, that looks like a reboot of B. To B1 and the old copy, it looks like a run in which B0 never resumed, and in which they must serve.
So every fix makes A wait until the process that has answered it has itself recovered. From then on the assumptions count B1 as the old process.

| Option | Verdict |
| --- | --- |
| An old process does not reply (4140) | It covers only a process that knows that it is old. Removed, with its two flags and its marker. |
| Wait until the repliers are verified | A deadlock after a power loss, when each waits for the others |
| Wait only until a replier has its own replies | It costs no time, and passes the original test. But B0 can still stop before it has the log, which the assumptions allow. The test now has that case. |
| Record each peer's last *verified* generation, and refuse a disk that lacks it | A good disk that lags would delay nobody. It adds to the metadata, and an empty disk must be awaited anyway. Not built. |
| **Announce a complete recovery, and wait for the repliers' announcements** | Chosen |

## The rule

It concerns only a recovery from all peers in any status. A replica with those replies and their latest log sets `HasRecovered` in its messages.
It has no watermark yet, and stays in `StatusRecovering`, so a restart loses nothing that matters. It is verified once a majority of the voters,
without itself, is *current*: the incarnation that replied is verified, reaches its watermark or has recovered, and no later generation of it is known.

- A watermark must count, or one restarted process and two rebooted ones would deadlock. All peers have replied, so one of them refutes an old watermark.
- A majority is more than the intersection that five or fewer voters need. Six need it: with three of five, two old processes can replay the second counterexample of 4140.
- Version 0.4 announces nothing, but it leaves `StatusRecovering` without waiting, which counts.

**Cost.** A recovery from all peers takes one more heartbeat. Three or four replicas also wait for the slowest catch-up, where the others
used to serve at once. If that one cannot finish, the operator must force a quorum. Five and six replicas need not wait for their slowest.

## Checks

The generation model has the announcement, the incarnation of each reply, and the stop of any old process that has not recovered.
`3,5,2` passes with 8,385,728 states, and counting any replier is a weakening with a violation. A weakening that ignores the replier's generation had
no violation in the one sequence that I tried, because the model syncs what it learns before its next message. The code keeps that check.

The bootstrap's added heartbeat moved the random numbers of the simulator, which failed two tests. One was a restore before a fork (entry 5100).
`TestResultTakesOneRoundTripBetweenTheReplicas` allowed 10 ms for a sync whose time is exponential with a mean of 3 ms. Its syncs now take 0.1 ms, and it allows 5 ms.

## Four voters with one absent

The counterexamples of [4140](4140-recovery-with-one-absent.md) need an old process that stops before it has recovered, so they do not apply to the new rule:
their fixed sequence now passes if all peers but one reply and are current. So did 85 random sequences of six faults, with 196 million states. Counting any replier fails such sequences within minutes.
That is no proof. The first counterexample took seven faults, an exhaustive search of four voters ends at four, and six voters were not searched.
The epoch model also lacks the stop. **So four and six voters still wait for all.** `TestGenerationModelRefutesRecoveryWithOneAbsent` now refutes the earlier rule, with both weakenings.
