# 713: The cost of the fixes since 2c04144

Both commits ran alternately, three times each, on a virtual machine with 32 AMD EPYC vCPUs: 400,000 requests/s from 60,000 clients.
**No run had a violation.** The host was too noisy to show a cost in latency, or to exclude one. Each cell lists the runs in order.

## `on_sale` at 2e92c24

That commit has the fixes of the ticket rules, the retention and the gateway, but not the later repairs.

| | 2c04144 | 2e92c24 |
| --- | --- | --- |
| p99, ms | 92; 438; 5.1 | 41; 387; 5.7 |
| p99 of the worst second, ms | 377; 1,057; 8.3 | 89; 537; 22 |
| CPU time of the whole run, s | 855; 841; 806 | 843; 838; 790 |
| Wait for the host's CPUs, s | 129; 25; 1.4 | 39; 4.0; 0.5 |

Every request was acknowledged. Only the last pair was quiet.

## `on_sale` and `failover` at b24bf61

The host withheld 620 to 1,700 CPU-seconds from each run, so both commits were overloaded.

| | 2c04144 | b24bf61 |
| --- | --- | --- |
| `on_sale` p99, ms | over 1% unanswered; 2,478; 406 | 3,017; 699; 536 |
| `on_sale` acknowledged | 89%; all; all | 99.9998%; all; all |
| `failover` stall after the kill, ms | 13; 17; 6.6 | 4.6; 72; 70 |
| `failover` stall after the pause, ms | 1,340; 579; 2,127 | 1,669; 4.2; 81 |
| `failover` acknowledged | 84%; 99%; 99.998% | 94%; all; all |
| CPU time of both workloads, s | 1,769; 1,692; 1,762 | 1,660; 1,789; 1,816 |

In no run did the killed replica catch up within the 8 s of its criterion. So the cost of fetching the retained log at peak load is unknown.
