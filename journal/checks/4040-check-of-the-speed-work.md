# 4040: An independent check of the speed work

It covers entries 3000, 3001, 3020, 3021, 3040, 3061, 3062, 3081 and 3082. Short runs rarely reach those paths, so temporary patches forced them.

| Subject | Method | Result |
| --- | --- | --- |
| Skipped replays | 11,600 simulator seeds in which any lag causes a skip, and the replicas execute slowly in turn. In 3,600 the installation's commit was slow too. | 6,348 skips: 1,124 after execution had passed the checkpoint, 39 on a new primary. One seed failed, for the first cause below. |
| The same on real processes | Two promise checks of 4 minutes with a checkpoint per second: 3 replicas with an archive, and 5 | 200 skips, 78 faults, 711,000 acknowledged requests, no violation |
| Copy buffer and pooled buffers | The second check had a ring of 300 KiB, and a pool that overwrites each released buffer and detects a second release. The network's and the gateway's tests also ran with that pool. | No violation |
| Direct paths, name cache, Bloom filter | The inventory before and after them, on 6,000 seeds with deletions, classes, ranks, damaged events and the rules of 0.2 to 0.5. The two reloaded their derived state at different times. | Equal results, changes and state in 54 million events, once the old one had the second finding's rule |
| HTTP replies and map changes | 600 connections, while two replicas paused for 30 to 120 ms twice a second | 279,000 holds each got their own seat, and 169 merged maps equaled another reader's. |
| Kept-alive connections | Revocation, expiry, a new scope, another token, and partial requests after an idle time | All refused; the timeouts took 5.0 and 15.0 s. |

## Findings

1. **A second forced quorum could drop acknowledged ops of a running replica.** The check for a later log skipped each contact that had been refused at its last message.
   That includes the message which makes a replica enter the sender's fork, so the check was missing until the next one. It now compares the present histories. Fixed.
2. Entry 3001 does change the rules of 0.5: a run of taken seats no longer expires its customer's holds, so their changes come later. 7 of 3,000 seeds differed. Released rules are unaffected.
3. Python 3.11 and Node.js 20 refuse every server with `servers.crt`, unless they allow partial chains. The manual now names the options.

The simulator's operator takes a fork's membership as proof that a replica has the ops of earlier epochs. So it can still force a quorum that loses ops while the replica with the
latest log is down, which the oracle would report.

The reset probes, the predicted weights and the turns of checkpoints above 384 MiB were only read.
