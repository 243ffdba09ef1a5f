# 2200: The tour on separate machines

**Questions** that one machine cannot answer, because its gateways and generators use up its CPUs near 500,000 requests/s and its links have no delay:

1. Do five replicas behind 40 gateways carry the tour's opening of 1,000,000 requests/s, and what limits them?
2. Does execution before the commit make `on_sale` as fast between machines as it was in version 0.3?

**Setup.** Replicas and the coordinator had 8 cores; 40 gateways and 40 load machines had 4. User-space tunnels joined these virtual
machines, with an idle round trip of 2 ms. Each replica's archive store was on its own disk. No run had a violation or a view change.

## The tour

`tour --profile multi_machine`, one run per commit. **The opening's rate is not reached.**

| Commit | Opening, of 1,000,000 requests/s | Acknowledged | Last 10 s at 500,000/s: p50; p99 of each second, ms | Archive lag, s |
| --- | --- | --- | --- | --- |
| 0065fca8 | 601,000 | 95.8% | 25 to 36; 46 to 79 | 0.50 |
| efb10870, with more prefetching | 668,000 | 97.3% | 27 to 33; 54 to 70 | 0.48 |

The other requests waited 5 s in their clients and were never sent. Over 1% of the opening's reads of maps and counts failed too. A second
backlog begins when the first holds expire: the rate falls to between 340,000 and 450,000/s for 4 s.

In 6 s of the second opening, a replica's apply thread was 94% busy. Its profile is flat:

| Part of apply | Share |
| --- | --- |
| Holds in a show: creating the hold 9%, the search 8%, parsing 3% | 32% |
| Prefetching | 21% |
| Confirms and releases of whole reservations | 16% |
| Named holds and lookups | 8% |
| Counts | 4% |

The opening needs under 1,000 ns per request, and takes 1,400 to 1,700.

## `on_sale` against version 0.3

Three replicas, in alternating runs; p50 / p99 in ms. The null server had 1.9 / 8.4.

| | Run 1 | Run 2 | Run 3 | Mean of the stage `sync` |
| --- | --- | --- | --- | --- |
| 0065fca8 | 13.3 / 21.6 | 12.1 / 21.5 | 13.5 / 22.2 | 5.0, 5.0, 5.6 |
| Version 0.3 | 12.4 / 22.8 | 12.1 / 19.6 | 11.1 / 18.3 | 3.9, 4.5, 3.9 |

The wait for a backup's results cost 5 to 11 ms in version 0.4, on other machines. It now costs about 1 ms, so it is **still slower than 0.3**. The target of 8 ms above the
null server's median is missed by 2 to 4 ms. The link takes 3.3 to 3.9 ms, and the wait for a pack 1.6 to 1.9.
