# 110: A watermark that was left behind on another machine

## Problem

A replica runs on machine A, moves to B, recovers and acknowledges there, and returns to its directory on A, which has not
rebooted. That directory reaches A's watermark, so the replica voted at once (entry 104). Before the fix:

- A scripted test lost a committed op: the returned replica formed a view with a lagging one.
- With a new simulator fault (`machine_moves.go`), 20 of about 210 seeds verified a replica without a view or an
  acknowledgement that it had announced.

## Options

| Option | Verdict |
| --- | --- |
| An expiry time for the watermark | After it, two killed processes need an operator. Before it, the defect remains. |
| Log each recovery as an op | A recovery from all peers happens without a primary. |
| Generations, checked in every vote and acknowledgement | Safe, but "verified" would no longer mean "has forgotten nothing". Every quorum would need the check, a replica in normal status could be demoted, and the simulator's strictest check would have to go. Not built. |
| **Generations, checked once after each start** | Chosen. Two processes of one replica never run at once, so a generation can only be superseded while its process is stopped. View change and normal operation are unchanged. |

## Why it is safe

With n replicas and a majority of m, a recovery has at least n-m+1 witnesses among the n-1 peers, and a confirmation has
m-1 peers, so they share one.

- **Witnesses remember.** A generation is synced to the metadata and covered by the watermark before a message names it.
  The recovery draws its nonce after every polled peer has named its claim, so at one instant all of them knew it. A
  witness that loses its disk later learns it again: its own recovery quorum intersects the other witnesses and the
  claimant. A recovery from all peers reaches an intact disk, since faulty ones are a minority.
- **Generations ascend.** A claim is a counter and 32 random bits. A replica that hears of a higher one claims again, and
  its quorum intersects the witnesses of the previous recovery.
- **Unconfirmed peers may confirm,** or a restart of all processes would block. But such a peer may be superseded too, so
  it counts only if no member knows a later generation of it. Of several superseded members, take the one that was
  superseded first. The member among its witnesses was still current then, so it knows.
- **The generation comes from the watermark.** A disk of a later generation than the watermark's may be an old copy from
  the other machine, so it does not reach the watermark.
- **`recover --trust-disk` has too few witnesses.** That replica has no watermark until a majority records its
  generation, which it needs in order to serve anyway. Otherwise a later claim could be lower than its generation. Trust
  does not replace a confirmation, and a refuted watermark discards it.

Two cases stay undetected: a second process of a replica that runs, or resumes from a pause, on another machine; and a return
to the former machine after the operator has vouched for the copy, if the confirming peers never heard from the copy.

The argument was not model-checked then; [entry 114](checks/114-generations-review.md) does that. `TestSupersededGenerationIsNeverVerified` overlaps moves, reboots and partitions at
random, and passed 10,000 seeds. Each weakening below fails a scripted test, but random search finds only three, so it
says little about the narrow races.

| Weakening | Random search |
| --- | --- |
| One confirmation fewer | Simulator, seed 3 |
| A disk of a later generation reaches the watermark | Simulator, 3 of 1,500 seeds |
| Generations are learned only from their owners | That test, 15 failures in 3,200 seeds |
| A superseded peer confirms | Not found |
| Recovery polls peers that have not synced its claim | Not found |
| The watermark does not cover the peers' generations | Not found |
| A trusted disk gets a watermark at once | Not found |

A copy of the directory on the same machine shares the watermark, which already covered it, except while two processes
run: the second opened the watermark before it failed to bind its port, and could delete or lower it. The file is now locked.

## Cost

- The header of a peer message grows from 216 to 264 bytes.
- A restart waits for a heartbeat and a round trip: 30 ms in one local run.
- Each recovery costs every peer one metadata write.
- With 4 to 6 replicas, a restarted backup that can reach only the primary no longer votes.
- A recovery that announced its claim and never finished also refutes the watermark on the former machine. That restart
  counts as a reboot.

## Wrong guess

`packlog status` first listed a replica that awaits confirmation among those that "cannot be verified", and so invited the
operator to vouch for it. `TestOldDiskDoesNotVoteUntilItHasCaughtUp` failed on that text. Such a disk is now `unconfirmed`.
