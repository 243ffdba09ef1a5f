# 211: The plateau near 40 ms

## Problem

With TCP clients the on-sale's p99 stood at 20 to 45 ms, and the slow requests were counted under `reply`. A gateway loop
flushed max(12, backlog / 8) connections per iteration. A busy loop reads r > 12 requests per iteration, so the backlog must grow to
8r: every reply waits for eight iterations. I expected that to be the plateau. It is a third of it.

## Measurements

One gateway with three loops and 15,000 clients, offered 135,000 requests/s, which saturates it. One figure per second.

| | p50, ms | p99, ms | Mean `socket`, `link`, `reply`, ms |
| --- | --- | --- | --- |
| Before | 79, 83, 83 | 138, 129, 125 | 19, 11, 610 |
| **Flush at least twice the connections that were read** | 54, 35, 50 | 103, 79, 80 | 19, 10, 2.7 |
| The same, and the links are read in every iteration (f07e481) | 54, 57, 60 | 106, 72, 83 | 37, 4, 2.6 |

At 120,000 requests/s, alternating each second within one run, p50 was 41, 40, 47, 46 before and 34, 36, 39, 28 with the second
row. At 115,000 the p99 was 40 to 43 ms in three of four seconds even when every iteration flushed everything.

## Explanation

**The plateau is a saturated loop.** In each slow second the gateway's CPU time was 88 to 99% of its loops' time, and loops differ.
Such a queue would grow without bound, but it feeds back: a client sends 7 or 8 requests per second, so after a wait of W it has
1 + 8W of them in its socket, and they share a read and a write. The cost per request falls until it equals the budget. It was 28 µs
at 106,000 requests/s, 24.7 at 120,000 and 22 at 135,000: the three loops' time divided by the rate. So the latency settles at tens of
milliseconds and stays there, which looks like a timer. I suspected delayed acknowledgements, but the level moves with the rate.
No order of reads and writes removes it. Only a lower cost per request ([210](210-record-layer.md), datagrams) or more loops do.

**The stages exaggerated.** `reply` was half the time since the flush queue was last empty, hence 610 ms for requests that took 83.
`socket` had the same fault and showed 270 ms. The flush queue now empties, and a saturated loop measures its input backlog by sending
an event through it.

## No gain

A result waits in the kernel's ready list behind every client, so a request passes that backlog twice. Reading the links first only
moved the wait to `socket`, presumably because the equilibrium needs the same total wait. The code was removed.

Tests: `TestBusyLoopKeepsNoStandingQueueOfOutput`, `TestInputDelayOfASaturatedLoopIsThatOfItsBacklog`.
