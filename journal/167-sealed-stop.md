# 167: A graceful stop that loses the watermark

## Problem

A recreated pod keeps its volume and loses `/dev/shm`. With 1 of 3 or 2 of 5 replicas down it has too few peers for a recovery,
so service stopped until `recover --trust-disk`. A "clean shutdown" flag on the disk is no answer: a copy has it too.

## Decision

The stop ends voting, deletes the watermark, and writes a seal: the synced log position and the other members of the bare
majority. The start claims a generation as a recovery does. Each witness reports the generation that it knew before that claim,
and the seal holds if none knew one between the sealed generation and the claim. That is a compare-and-swap at each witness,
with no new message type and no new state on its disk.

| Option | Verdict |
| --- | --- |
| Any majority accepts the seal | Of 3, one copy starts with replica 1 and another with replica 2. Model: 2 faults. |
| Witnesses keep a token in memory | Safe, but a restart of a witness loses it. |
| Read the generation, then claim | A copy that pauses between the two supersedes one that has served. `TestDelayedClaimOfASecondCopyDoesNotConsumeTheSealAgain`. |
| Keep the watermark beside the seal | A copy is unsealed elsewhere with the witness. The original then returns to its watermark, and the third replica confirms it. Model: 2 faults. |
| Seal at every stop | Every restart would then depend on named peers, and a stop of all replicas on none being left. |
| **Seal only in a bare majority** | Chosen. Other stops keep the watermark, or can recover. |

## What it costs

A sealed replica needs its witnesses even if the watermark would have survived, which the process cannot know. Stop replicas 0,
1 and 2 in turn, and start only 0 and 1: that served before, and now waits for 2. To 0 and 1 it looks exactly like a copy of 1
that has served with 2. Stopping all at once seals nothing, because a stopping peer is no witness.

A stop waits until its candidates have seen it stop, one round trip. That excludes a peer that has just lost power, and two
replicas that would name each other. A sealed disk confirms the watermarks of its restarted witnesses, or both would wait.

## What failed

- The stop first gave up at once if it saw too few verified peers. In the simulator, a delayed message of a witness's earlier
  incarnation hid that witness for a heartbeat. It now waits up to 500 ms (`TestStopWaitsForAWitnessWhoseStateIsOutdated`).
- Peers first acknowledged a stop with a bit in their state. A delayed message of a dead peer, from an earlier stop, then made
  the peers look like a majority, in 1 of about 30,000 seeds. The acknowledgement now echoes the incarnation
  (`TestDelayedAcknowledgementOfAnEarlierStopDoesNotPreventTheSeal`).
- "Any peer is a witness" passed every scripted test and 1,000 seeds, since the other replica was never verified in them.
  `TestVerifiedPeerThatIsNoWitnessAcceptsNoSeal` covers it now.

| Weakening | Simulator, seeds 1 to 1,000 | Model |
| --- | --- | --- |
| No seal | Liveness, seed 3 | |
| An old copy keeps its seal | Seed 31 | |
| The witness ignores its previous generation | Not found | Found |
| Any peers are witnesses | Not found | Found |
| An unverified witness accepts; the seal keeps the watermark; a seal confirms without its witnesses | Not tried | Each found |

[Entry 166](166-fencing.md) has the model's bounds. Tests: `internal/vsr/seal_test.go`,
`TestBareMajorityResumesAfterEachContainerIsRecreated`, `TestOldCopyOfASealedDirectoryDoesNotVote`.

## What stays

- A crash between deleting the watermark and syncing the seal, or between the claim and its acceptance, counts as a reboot.
- A replica that stops beside a majority has no seal. If a peer then fails before it starts without a watermark, it waits.
- `--trust-disk` consumes a seal without its witnesses, so a copy of that directory stays valid with them until they hear of it.
