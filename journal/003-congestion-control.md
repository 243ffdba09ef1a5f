# 003: TCP congestion control

## Problem

On separate machines the primary committed in 4 ms on average, yet p99 at the clients was 146 ms, with no
retransmission. `ss -ti` showed `bbr` on every socket: it is the default of these kernels. BBR paces at a rate that it
learns from traffic that never has a backlog, and cuts its window to four packets for 200 ms every 10 s.

## Result

The transport selects CUBIC, or Reno where an unprivileged process may not.

| `on_sale`, p50 / p99 ms | BBR | CUBIC |
| --- | --- | --- |
| One machine, three alternating runs | 11.4 / 43.9, 8.5 / 28.8, 8.5 / 20.4 | 6.9 / 18.2, 7.2 / 24.5, 8.3 / 21.4 |
| Gateway + generator µs per request | 42.3, 40.0, 40.1 | 38.7, 39.1, 40.1 |
| Separate machines, null server, one run each | 6.3 / 38.5 | 4.5 / 23.9 |
| Separate machines, 3 replicas, one run each | 23.9 / 146 | 19.8 / 149 |

The null server's two runs also differ in the number of gateway loops (2 and 1). The gain is real but small, and it was
the wrong explanation for the p99 on separate machines: one slow gateway machine set that.
