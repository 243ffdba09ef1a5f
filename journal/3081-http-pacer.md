# 3081: Pacing the HTTP handlers

**Problem.** Beside 30,000 HTTP bots, the fans' p99 was 85 ms. The scheduler sees a request only after its handler has parsed it, and never sees a cached read.

**Roofline.** Each of five gateways has 2 CPUs, of which its fans need 0.7. A garbage collection with 6,000 connections takes 150 to 300 ms of CPU time, and comes every 3 to 4 s
in a flood. The kernel shares the CPUs equally between the loops, the handlers and the collector. So the handlers must yield within milliseconds, and almost entirely.

| Option | Verdict |
| --- | --- |
| A cached read takes a turn in a loop's scheduler | Two hand-overs per read, and the first burst of writes is still parsed at once. Not built. |
| A lower kernel priority for the handlers' threads | Goroutines change threads, and other processes would starve them too. Not built. |
| **A rate for the whole node, with fair queues before the parser** | Chosen. A request that need not wait costs one lock and one clock read. |

The price is that the credential and the urgency are guesses: the first is that of the connection's previous request, and the second a search for three words.
A caller can falsify the urgency, but gains only against its own credential. All requests count the same.

## Measurements

Floods of 8 s on an otherwise idle machine of 32 cores, one run each. The rows with the pacer also have the HTTP server's cheaper deadlines.

| | Least rate of a gateway | Loop delay that lowers the rate, ms | Processors beside the loops | Fans' p99; worst second, ms | Bots, thousands per second |
| --- | --- | --- | --- | --- | --- |
| The window alone | | | 4 | 85; 136 | 106 |
| With a lower target | | | 4 | 86; 150 | 88 |
| Pacer | 10,000 | 2 | 4 | 111; 220 | 68 |
| | 10,000 | 2 | 2 | 191; 307 | 65 |
| | 10,000 | 2 | 1 | 162; 250 | 68 |
| | 4,000 | 2 | 1 | 27; 36 | 56 |
| | 4,000 | 1 | 2 | 12; 17 | 25 |

The guess that fewer processors would suffice was wrong, and by itself that change showed no gain. The least rate decides. It cannot be 2,000 per core everywhere: `tour` keeps its
gateways of 6 CPUs saturated, and needs 22,500 calls/s from each. So only the first two cores have the low rate. The delay is 1.5 ms. An HTTP flood on larger gateways is not measured.
