# 294: The CPU time of an HTTP write

## Problem

On a busy machine `BenchmarkHTTPSale` had reached only 69,000 of 100,000 writes/s (entry 241).

## Each change alone

One gateway on 12 shared cores, 5,000 connections, 30,000 writes/s, three alternating rounds:

| | Gateway µs per write | Event loops and their wake-ups |
| --- | --- | --- |
| Before | 131, 137, 137 | 21 to 27% |
| Light submissions fill one loop after the other | 113, 114, 112 | 9 to 11% |
| Also a reused JSON decoder and body buffer | 110, 110, 105 | 8 to 11% |

Each submission went to a random one of 8 loops, which was asleep. A loop now takes up to 1,024 unanswered events before
the next gets any. Heavy submissions stay random: each loop limits their weight, so one loop would admit an eighth as many.

## The full load

Two gateways, 10,000 connections and the generator on 32 cores, 20 s. The machine was idle at the start of each run.
All five held 99,700 writes/s or more, with nothing refused. In the order of the runs:

| | Gateway µs per write | p50 / p99 in ms |
| --- | --- | --- |
| After | 137 | 3.4 / 150 |
| Before | 151 | 4.6 / 156 |
| After | 138 | 3.1 / 127 |
| Before | 143 | 14 / 234 |
| After | 120 | 59 / 459 |

So the rate had fitted before, and the 69,000 were due to other load. The gain here is 3 to 9% in the two pairs, not 20%,
and the gateways use 12 to 14 cores. The cause of the p99 was not found.

## What remains

At the full load the Go scheduler takes 16%, the socket write 12%, allocation with its collection assists 11% and the loops
5%. At 30,000 writes/s JSON takes 9%, net/http's background read 4%, the timeout context 2% and the request's age 2%.
Another JSON library or a lazy context would gain a few percent, so neither was built. A large gain needs HTTP on the event
loop (entry 063).
