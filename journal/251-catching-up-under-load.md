# 251: Catching up under load

## Problem

On separate machines, a replica that was cut off for 10 s at 400,000 requests/s did not vote again while the load lasted. A lagging
replica got no live prepares ([entry 006](006-pack-fan-out.md)), so it gained only the difference between repair, at best 165 MB/s, and
the load, 120 MB/s. At best a gap of 10 s took 27 s, and with slightly slower repair it grew. A checkpoint did not end that: the latest is
2 to 9 s old, so the same race followed it.

## Options

| Option | Verdict |
| --- | --- |
| Faster repair | It still needs more than the load from the two replicas that every commit depends on. Not built. |
| A log with holes | Recovery and the view change would have to tell a hole from damage. Not built. |
| Buffer the live prepares in memory | 120 MB per second of repair, against a limit of 2 GiB for the process. Not built. |
| **Let the receive buffer overflow into a file** | Chosen. To the protocol a spooled prepare is a delayed message, so the log, acknowledgements and votes do not change. |

The spool is unlinked and never synced. Each prepare's checksum is verified when it is read, and repair fills any hole. A checkpoint
is now preferred for a shorter gap, because a checkpoint that is later than the start of the spool ends the repair.

The gateways now send copies to a lagging replica. The primary still sends it no prepare of which most packs have no copy there.

## Results

400,000 requests/s, one run each. On one busy machine the repair links were paced to the given total. Its figures are `catch_up_s`.

| | 2924e55 | Now |
| --- | --- | --- |
| Separate machines, cut off for 10 s | Not within 65 s | 12 s |
| Separate machines, cut off for 30 s | | 5 s |
| One machine, 160 MB/s, paused for 10 s | 16.7 s | 1.6 s |
| The same, paused for 30 s; empty | | 2.8 s; 4.4 s |
| One machine, 48 MB/s, paused for 30 s; empty | | 7.8 s; 7.5 s |

Peak RSS was 1,070 MiB with 256 sessions. The spool and the lower threshold were not measured apart on processes. The simulator has each alone:

| Test | Before | Now |
| --- | --- | --- |
| `TestReplicaCatchesUpWhenRepairIsSlowerThanTheLoad`: a gap of 2 s, repair at 80% of the load, no checkpoint | The gap grows | Within 3.5 s |
| `TestFailureDuringCatchUpCostsOnlyTheRemainingRepair` | Stall of 2.1 s | Within 1 s |
| `TestCheckpointReplacesMostOfTheGapBeforeTheSpool` | No transfer | One |

`TestSpoolLosesNoCommittedOp` runs the protocol's own code through every sequence of five of nine steps: prepares, late or lost spooled
prepares, repair, kills and restarts.

## A lost request stalled repair

The first test failed for an empty replica: one request got no answer, and all repair waited for its timeout of 1 s. A request is now
repeated once 16 later ones are answered, which removed a stall of 0.8 s.

## Pacing the returning replica

Commit 98b3214 limited its log writes to a multiple of the others' rate while they commit without it. A backup returned after 3 s, with
6,000 clients on one otherwise idle machine. Cells are the highest p99 of the next three seconds in ms, in three alternating runs.

| | After a pause | After a restart |
| --- | --- | --- |
| 2924e55 | 90, 14, 11 | 17, 12, 11 |
| Spool | 31, 18, 25 | 14, 12, 12 |
| Spool, paced to 3 times the load | 21, 10, 12 | 12, 12, 10 |
| Spool, paced to twice the load | 17, 12, 16 | 17, 10, 10 |

Seconds without a fault reached 8 to 21. The paced runs are somewhat better after a pause, but no better than two unpaced runs of the
release, and pacing delays the redundancy after a long gap. It was removed.
