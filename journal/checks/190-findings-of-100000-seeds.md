# 190: What 100,000 simulator seeds found

Twelve of the seeds from 1,000,000 failed at commit 90df2dc. They have four causes. Each seed passes at that commit with
only the fixes below applied.

## A torn write below the checkpoint (seed 1083403)

A checkpoint does not wait for the log. A full disk cut the write of op 10 after its record header, the replica executed op 10
from memory and checkpointed it, and then restarted. The scan took that header as proof that the log contains the checkpoint,
so the log offered an op that it could not read, to the change feed, the archive and peers.

The further cases are a torn op before an intact one at the checkpoint, in one write, and a torn op that a later record of
the same write marks as committed, which the archiver would read. So the scan now finds the first unreadable op after the last
one that is proven synced. If the checkpoint covers it, the log restarts at the checkpoint, as it does if the write is absent.

| Option | Verdict |
| --- | --- |
| Require an intact prepare at the checkpoint's op | Misses the further cases. |
| Let a checkpoint wait for the log | A replica with a full or slow log disk could no longer checkpoint, and old directories keep the fault. |
| End the log at the torn op | Chosen. Later ops of that write go too, as after any torn write. |

Test: `TestTornWriteBelowTheCheckpointLeavesNoUnreadableOp`.

## A false `repeated` (seed 1070760)

Hold seats 0 to 2, release 1 and 2, hold seat 1. A hold of seats 0 and 1 then got `repeated`, although no such hold was ever
applied. The rule checked the join flags of only the first and the last ticket, and the reference model had the same gap. The
rule-independent audit found it. Now the flags of every two neighbors must agree, which needs no new state.

Test: `TestRestOfALargerHoldIsNotPartOfARetry`, for both ends and both kinds of section.

## No seal at a graceful stop (seeds 1008460, 1068300, 1090467, 1097468)

In all four the stopping replica counted a dead peer as informed of its stop, by a delayed message from an earlier stop. The
peers then seemed to be a majority, so it wrote no seal. See [167](../167-sealed-stop.md).

Test: `TestDelayedAcknowledgementOfAnEarlierStopDoesNotPreventTheSeal`.

## Two processes on one simulated disk (six seeds with "injected crash")

An error of the simulator: it moved an old process to a former machine that its replacement also used. Stopping one process
then failed the storage calls of the other. An old process no longer moves.

## Logged time up to 30 ms ahead while all wall clocks are ahead (7 of a further 100,000 seeds)

The time oracle had been off after a step of all clocks. Once it stayed on, it found two causes.

- A message that is less delayed than the last looks like a slow primary clock, so a correction forward needs the wall clocks' consent.
  Clocks that had stepped ahead always gave it. Now only those within a minute do. This fixes seeds 1038001, 1057793, 1082105, 1086215 and 1087665.
- After a reboot of all machines, the gap is the difference of two readings of wall clocks, each up to 5 ms off. With right clocks
  the errors cannot add up, and with stepped ones they can. No rule avoids that, so the oracle now allows the first op of a view to gain 10 ms
  after a step (seeds 1010183 and 1039136). Its bound of 0.5 s on the whole run is unchanged.
