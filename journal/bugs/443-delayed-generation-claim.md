# 443: A dead process's claim fenced its successor

Of 3,000 ticketing seeds from 20,000, seed 22154 lost liveness. No result was wrong. 3,000 event log seeds, 2,000 counter
seeds and 1,500 seeds each of two test state machines passed.

A replica without a watermark claimed a generation and was killed while the claim was in the network. Its successor had
an empty disk, claimed the same counter with lower random bits, and recovered. At least 0.68 s after it was sent, the
first claim reached a peer, which recorded it. The successor then counted as replaced. The third replica had stopped by
then, so it could not recover again, and a healthy majority served nothing.

| Option | Verdict |
| --- | --- |
| Order equal counters by time instead of random bits | Fewer bits would distinguish concurrent claims, on which safety depends. Not built. |
| Ignore an unrecorded claim whose echo is older than that of the replica's live, verified process | Chosen. It equals the loss of a message, so it cannot affect safety. A real replacement repeats its claim with a later echo. |

`TestDelayedClaimOfAKilledProcessDoesNotFenceItsSuccessor` failed before. The seed has the same trace up to that message,
and passes. The default seeds pass too; the ranges above were not completed again after the fix.

A claim that one peer has recorded before the successor's verification still fences the successor when it spreads.

A model-labelled review found that echoes of two boots are not comparable. A replaced process that received nothing kept
echoing its peers' clocks from before their reboots, and its replacement was ignored while it ran. An echo that is ahead of the
clock now blocks no claim. `TestEchoOfAnEarlierBootDoesNotBlockAReplacement` failed before.
