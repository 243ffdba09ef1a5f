# 713: The cost of the fixes since 2c04144

2c04144 and bbed6f7 ran alternately, three times each, on a virtual machine with 32 AMD EPYC vCPUs: 400,000 requests/s from 60,000
clients. **No run had a violation, and every request was acknowledged.** Each cell lists the runs in order; the last pair was the quietest.

| | 2c04144 | bbed6f7 |
| --- | --- | --- |
| `on_sale` p50, ms | 2.86; 2.65; 2.37 | 2.62; 2.48; 2.49 |
| `on_sale` p99, ms | 9.5; 10.7; 4.7 | 6.8; 6.0; 5.8 |
| `on_sale` as an event log, p50, ms | 3.00; 2.59; 2.42 | 3.71; 3.16; 2.96 |
| `on_sale` as an event log, p99, ms | 8.1; 4.8; 4.4 | 9.6; 7.1; 7.0 |
| `failover` stall after the kill, ms | 67; 64; 65 | 85; 75; 74 |
| `failover` stall after the pause, ms | 65; 59; 73 | 79; 74; 74 |
| `failover` catch-up, s | 7.2; 5.5; 5.0 | 6.4; 6.0; 5.5 |
| `failover` criteria met, of 12 | 11; 10; 10 | 7; 10; 10 |
| CPU time of all three, s | 2,733; 2,665; 2,547 | 2,753; 2,655; 2,591 |
| Wait for the host's CPUs, s | 68; 4.0; 1.5 | 15; 1.8; 1.4 |

- Ticketing's latency and the CPU time are equal within the noise. Only one run, of 2c04144, met the p99 bound of 5 ms.
- The event log's p50 is about 0.6 ms higher, and it met that bound in no run, against two before. It now waits for a majority's results (793).
- A failover takes about 10 ms longer.

In the same comparison at 78083dd, the event log's p99 was 53, 5.7 and 476 ms, against 25, 16 and 25 ms. The worst run had a stall of
227 ms, whose cause is unknown.

## With the comparison of ticketing results

Since 1d8c982a ticketing waits for a majority's results too (793). Two more comparisons with 2c04144 ran on contended hosts, so they do not
measure its cost. No run had a violation.

| | 2c04144 | 71a8bf1e |
| --- | --- | --- |
| `on_sale` p99, ms | 62; 349; 29 | 506; 2,077; 29 |
| Wait for the host's CPUs, s | 678; 27; 137 | 222; 315; 121 |

| | 2c04144 | baa94664 |
| --- | --- | --- |
| `on_sale` p50, ms | 6,021; 6.0; 3.7 | 5,452; 195; 86 |
| `on_sale` p99, ms | Unanswered; 156; 210 | Unanswered; 716; 600 |
| `on_sale`, acknowledged fraction | 0.71; 1; 1 | 0.85; 1; 1 |
| `failover` stall after the kill, ms | 14; 85; 56 | 39; 101; 78 |
| `failover` criteria met, of 12 | 1; 5; 1 | 2; 3; 3 |
| CPU time of both, s | 1,669; 1,780; 1,774 | 1,771; 1,839; 1,878 |
| Wait for the host's CPUs, s | 2,811; 400; 405 | 1,845; 575; 354 |

**On a contended host the new code was clearly slower in 4 of 6 pairs of `on_sale`.** A backup that lacks CPU time now delays the results,
which is the likely cause. The generator also differs ([1384](../bugs/1384-arrivals-waited-for-unread-replies.md)).

A quieter host gave these figures. No run had a violation.

| | 2c04144 | 953c6add |
| --- | --- | --- |
| `on_sale` p99, ms | 24; 5.7; 5.7 | 54; 7.3; 6.6 |
| `on_sale` as an event log, p99, ms | 5.7; 5.7; 5.5 | 7.9; 7.5; 6.8 |
| `failover` stall after the kill, ms | 65; 73; 65 | 76; 85; 84 |
| `failover` stall after the pause, ms | 63; 59; 72 | 75; 79; 78 |
| `failover` stall from 26 to 32 s, ms | 12; 7; 7.6 | 8.8; 59; 7.2 |
| `failover` catch-up, s | 6.6; 5.5; 5.3 | 6.0; 5.4; 5.8 |
| CPU time of all three, s | 2,743; 2,708; 2,634 | 2,747; 2,722; 2,639 |
| Wait for the host's CPUs, s | 43; 12; 3.5 | 36; 6.0; 1.8 |

In the two quieter pairs the fixes add 1 to 2 ms to the p99. A failover takes 6 to 20 ms longer, and the CPU time is equal.
