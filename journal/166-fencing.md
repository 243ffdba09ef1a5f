# 166: Fencing an old process, and stopping a diverged replica

## Problem

Entry 110 checked generations once per start, and assumed that two processes of a replica never run at once. Entry 114 then
let a verified process that hears of a later generation take a still later one. So a paused process that resumed after its
replacement had committed outranked it, formed a view with a lagging replica, and sold a seat twice. The third replica came
back with a conflicting committed log, repaired for ever, and counted as a voter.

## Decision

Entry 110's rejected option: no quorum counts a member of which another member knows a later generation.

- A receiver ignores a verified sender of a superseded generation. It also discards the acknowledgement and the poll reply
  that it has counted, since the news may arrive with the last member's message.
- A process that hears of a later generation of its own becomes unverified, in place. Exiting would only make its supervisor
  restart it into the same state.

That brings back entry 114's defect: an unfinished claim would stop a bare majority. Finished and unfinished claims cannot be
told apart, and a second phase only moves that window. So a process now claims only when it hears enough peers to finish. A
process started by mistake is not addressed by the peers and never claims; if a quorum does address it, the real one can
recover from that quorum too. A recovery now writes its claim after the first heartbeats instead of at its start.

## Divergence

Each message carries the view and checksum of the last committed op. Views ascend along a log, so a peer that has committed an
op of a later view at or before this replica's commit conflicts with it. Otherwise the parent of the next prepare decides.

- A conflict with any later log proves nothing, since a stale suffix may be later than an op that a still later view committed.
- Both sides see a conflict. Only a sender that has committed in the latest view, and does not vote against it, is evidence,
  so one stray replica cannot stop the majority.
- The primary panicked on an acknowledgement of a prepare that it had not made. A diverged replica in a view of the same number
  sends exactly that, so the primary now steps down. The simulator's check of one prepare per view and op remains.
- A backup counts as a voter in `status` only once its log reaches the current view.
- A diverged replica that needs a state transfer installs the checkpoint without noticing. Its state is then right.

## Evidence

The simulator pauses a replica, starts a replacement, and resumes the old process beside it. Seeds 1 to 1,000:

| Weakening | Simulator | Scripted tests that fail |
| --- | --- | --- |
| The release's behavior | 20 failures in about 270 seeds. Seed 79: an executed op is on 1 of 3 replicas. | 6 |
| The old process stays verified | 20 in about 340. Seed 85: two logs are executed. | 2 |
| Receivers do not fence | No safety failure | 5 |

The model now has a paused process per replica, seals (entry 167), and a second property: no majority of verified processes
counts a superseded one. A fault is a restart, a move with a copied or empty disk, a resumption, a return, or a sealed stop.

| Replicas | Faults | Replicas that they hit | States |
| --- | --- | --- | --- |
| 3 | 4 | any | 13,984,857 |
| 4 | 3 | any | 591,682 |
| 5 | 3 | any | 14,524,379 |
| 6 | 3 | 1 | 4,699,306 |

```sh
go test ./internal/vsr -v -run 'TestGenerationModel$' -model-bounds 5,3,3
go test ./internal/vsr -v -run Weakening -slow-weakenings
```

It is larger than entry 114's model, so it reaches fewer faults: `4,4,2` and `6,3,2` did not finish in 28 and about 25 minutes.
A first run of `4,4,2` reported a violation after 71 million states. Its trace showed a defect of the model, which ordered two
overlapping polls by a later, unfinished claim. That was corrected and the table was run again.

The model finds a violation for each of nine weakenings on a given
sequence of up to four faults. It omits the log and views, so that a witness's earlier promise reaches the replacement is argued,
not checked. It also omits `--trust-disk`, a third machine, gossip between verified replicas, and a reply from a peer that was
paused during the poll.

The model corrected two of my beliefs:

- **A resumed process is a faulty disk even if its replacement was never verified.** With two of three replicas paused and copied,
  one copy can witness the other's recovery, and the two originals are still a majority. No rule can prevent that, as none can
  prevent cloning a whole cluster.
- **A process that is paused in its poll may finish it after its successor.** That is harmless: it is fenced like any other.

Polling before the claim is synced no longer fails the model by itself, because fencing discards the erased witness's reply.

## Changed tests

- `TestReplyFromBeforeThePrimaryRestartedDoesNotCount` expected a commit on a forgotten acknowledgement as its setup. Fencing
  discards that acknowledgement, so it now expects no commit.
- The two tests of an unfinished claim now let the duplicate hear its peers, or name the history; otherwise there is no claim.

New tests: `internal/vsr/fencing_test.go`, `TestResumedOldProcessOfAMovedReplicaDoesNotVote`, `TestReplicaWithAConflictingCommittedLogStops`.
On 2d8a5a7 the first of those two stops earlier, at the links that stay open to the paused process.

## Cost

A peer message grows by 40 bytes. Three replicas in one thread took 4.0 to 5.6 µs of CPU per prepare before, and 3.7 to 6.4 µs
after, in four alternating runs on a busy machine.
