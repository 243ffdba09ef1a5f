# 144: Service did not return after a total outage with TLS

## Problem

[Entry 143](checks/143-final-promise-check.md) saw throughput return 31 s after a power loss on all replicas. On one machine, with
60,000 TLS clients and all replicas stopped for 5 s (`workloads/total_outage.json`), it did not return at all in the remaining 32 s.
The cluster was healthy. The gateways accepted 10,000 connections per second each, and received about three hellos.

Every client leaves a gateway that has no primary, so all reconnect at once. Two mechanisms then wasted every handshake.

- A gateway admits 4,096 connections without a hello, and evicted the oldest after 1 s. The retries kept the generator's
  loops so busy that a handshake took just over that.
- Handshakes waited for a slot in arrival order, twice each, and also computed for connections that had closed. Under
  overload the head of that queue is always about to be evicted or to time out.

## Attempts

Thousands of acknowledged requests per second, of 100 offered; one run each.

| | 8 slots per process | 1 slot (`GOMAXPROCS=4`, 8 generator threads) |
| --- | --- | --- |
| Unchanged | 0 for 32 s | |
| New slot order alone | 0 for 22 s. With 12 generator threads instead of 4, above 50 from 1 s after the restart. | |
| Eviction after 3.3 s alone | Above 100 from 4 s after the restart | 13 for the remaining 20 s |
| **Both** | Above 100 from 5 s after the restart | At least 62 from 2 s after it, and about 100 from 7 s |

The new order: a handshake that has begun goes first, a closed connection leaves the queue, and once the oldest has waited
200 ms the newest starts first. The eviction age is now a third of `hello_timeout`, just above a client's connect timeout, so a
gateway does not abandon a connection before its client would. The cost: silent connections fill the limit at 1,230 per second instead of 4,096.

## Wrong guess

The first profile was nearly all client hellos, so I changed the queue and expected that to suffice. It changed nothing until the gateway's
counters showed the evictions. I then nearly removed it, since the eviction age alone did slightly better with 8 slots.

No earlier run had combined TLS, 60,000 clients and an outage longer than the clients' 1.5 s. Session resumption would make each
reconnection cheaper; it was not tried.
