# 3000: Prefetch between the requests

**Problem.** With `tour_pipelined --packs`, the apply thread was 98% busy at 1,400,000 requests/s, although 1% of the holds succeeded.
So rejections and lookups, not successful holds, took most of its 700 ns per request. Prefetching was 40% of that.

**Cause.** The executor gave the prefetcher 16 requests at a time, where `BenchmarkTour` gave it 64. Its 14 dependent passes
followed each other with little work between them, so each waited for memory: 14 x 160 / 16 = 140 ns per request.

## Roofline

Measured with small C programs on the loaded development machine (AMD EPYC, 3.7 GHz). It exposes no performance counters.

| | ns |
| --- | --- |
| A dependent load in 1 MiB; in 4 MiB; in 256 MiB | 13; 157; 190, and 280 under heavy load |
| A prefetched load among many | 5.8 |
| A cached line on one of 8,192 pages of 4 KiB; in huge pages | 48; 8 |
| A mispredicted branch | 11.6 |

So the shared L3 cache is worth nothing there, and the L2 cache turns over in about 1,000 requests. A request of the peak needs 10
lines of state (counted) and 3.5 of the executor: 80 ns if all overlap. An estimated six branches depend on its kind, its size
or a hash: 70 ns. **That is 150 ns before any instruction, where 6,000,000 requests/s leave 166.**

The tables have huge pages. Giving them to the Go heap too changed apply by +3 to -3%. Neither page faults nor the snapshot's undo log
were among the 16 largest items of a real run's profile, which end at 1% of apply.

## Method

Two logs of `tour_pipelined --packs` were recorded, one with the checkouts of `tour`, and one of `pipelined`. Each version replayed them with
one thread per stage. The apply threads took turns on one CPU, 100,000 requests at a time, and were timed by their CPU clocks.
Only figures of one row compare. **Over the whole tour logs, the old and the final version gave the same digest of the results and the same state.**

| Attempt | ns per request | Kept |
| --- | --- | --- |
| Groups of 64 and of 192 instead of 16 (concurrent runs) | 701 to 636 and 650 | No |
| 1. A step per load, each with a list of hints. 24 events enter per round, 9 rounds ahead, and the addresses are issued a few at a time (690e5311). Timed with journal 3001. | 702 to 477 | In part |
| After 1: issue each round's addresses at once | 422 to 407 | Yes |
| After 1: 12 events per round | 422 to 423 | No |
| After 1: `PREFETCHT1` | 422 to 512 | No |
| 2. One group of 32 events at a time, with a round every 4 requests until no hint is left | 315 to 315 | Yes |
| After 2: groups of 56, and a round every 8 requests | 315 to 299; `pipelined` 786 to 818 | No |
| After 2: profile-guided optimization | 439 to 421; `pipelined` 785 to 699 | No: it needs a committed profile, and a second build of every package |
| After 2: no digest and no reply cache, as the bound for a further stage | 315 to 271; `pipelined` 786 to 739 | No |

Spreading the prefetch instructions was a wrong guess. Attempt 2 has the same speed as 1, but needs no count of issued addresses, and
runs at most 64 requests ahead instead of 216.

The sweep uses the same steps, six leaves ahead. It is now 10% of apply in the five seconds in which the opening's holds expire.
The rest is the sale of those seats, which is a second opening.

**`pipelined`, whose holds name their seats, gains nothing:** 766 ns before and 786 after. Its profile is flat.
With prepares of 80 requests it loses: in three concurrent pairs of real runs at 150,000 requests/s, apply took +7, -1 and +12%, and the whole replicas -1 to +1%.
The likely cause is that the rounds of each prepare's first group have no requests between them.
