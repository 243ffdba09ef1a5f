# 5120: The mass expiry

**Problem.** In every `tour`, the p99 jumped to between 150 and 1,400 ms when the first holds expired.

**Cause.** Expiry times are whole seconds, so about 200,000 seats come back in one instant, and every hold succeeds until they are gone.
Each new seat added three tickets to the sweep's budget. By estimate that is 1,600 ns per request, beside 1,000 for the requests, where 400,000 requests/s leave 2,500.
A trace of the primary had 257, 208 and 157 ms of apply for the first 100 ms of three consecutive seconds, and about 35 ms for the last.
Nothing else was needed to explain it: a replay without checkpoints and network had the same peaks.

## Attempts

The versions replayed one recorded `tour` in turns on one CPU. The first column of figures is for the second wave of expiries.
The wait is the p99 of a simulated queue, with 1.5 times the measured CPU time.

| Version | ns per request in each 100 ms | Mean of the three waves | Longest wait, ms | Kept |
| --- | --- | --- | --- | --- |
| Before | 2,069, 1,182, 905, 831, 747 | 741 | 44 | |
| 1. A small constant budget in the first second. The share per hold grows with the lag. | 1,664, 1,665, 1,699, 1,601, 1,443 | 909 | 39 | Yes |
| 2. After 1: the direct search works among unswept holds, and the prefetcher predicts their tickets | 1,630, 1,384, 1,423, 1,332, 1,102 | 828 | 17 | The search |

| Version, in another run | ns per request in each 100 ms | Mean of the three waves | Longest wait, ms | Kept |
| --- | --- | --- | --- | --- |
| Before | 2,084, 1,241, 879, 811, 795 | 782 | 46 | |
| 2 | 1,758, 1,451, 1,462, 1,380, 1,311 | 891 | 22 | |
| 3. Instead of the prediction, a search expires the rest of its 64 seats, with four rounds of prefetching | 1,564, 1,255, 1,247, 1,157, 1,095 | 826 | 14 | Yes |

Attempt 1 alone only moves the work: a hold then expires its own seats, at an estimated nine dependent cache misses. The prediction of 2 misses whenever the first candidate section has no block.

**The price** is 6% more CPU time in those seconds, and later expiry changes in the feed. Until its change, an expired hold counts for `max_held_seats`.
In a replay of `tour_pipelined`, whose holds expire all the time, apply takes 4% longer.

## Real runs

One shortened `tour` each, on 24 CPUs of a busy machine, with 0.5 and 3.1 s of steal. Neither had a violation. The change was not timed alone on an idle machine.

| | Before | After |
| --- | --- | --- |
| Largest delay from a prepare's timestamp to the end of its apply, in the first three waves | 189 ms | 38 ms |
| Highest p99 of a second in those waves | 403 ms | 93 ms |

**The first 100 ms of a wave still take all of the apply thread.** A fifth of its first 40 ms rereads the groups with an expired hold, and prefetching those gained nothing.
Only expiry times finer than a second would spread the wave itself, and they are part of the protocol.
