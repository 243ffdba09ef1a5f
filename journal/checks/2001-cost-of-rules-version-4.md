# The cost of rules version 4 in the on-sale

`packlog bench --workload workloads/on_sale.json` ran on an otherwise idle machine of 32 vCPUs, in three series of alternating runs.
Every request was acknowledged, and no run had a violation. Each entry is p50 / p99 in ms; a star marks a contended host.

| Compared with | Its runs | Runs of 4e06e50f |
| --- | --- | --- |
| Version 0.4 | 77 / 611*, 3.3 / 7.5, 3.1 / 7.1 | 8.2 / 46*, 3.6 / 21, 3.3 / 16 |
| 4e06e50f without the client's rule for a first late reply (9db80e28) | 4.3 / 21*, 3.6 / 22, 3.2 / 28 | 3.4 / 50, 3.4 / 11, 3.0 / 8.3 |
| 0d233690, before the generator's new fields | 3.9 / 15*, 4.5 / 124*, 3.4 / 19 | 3.3 / 7.3, 3.5 / 15, 3.0 / 7.8 |

In the quiet runs, all replicas together take 13.1 to 13.4 µs per request instead of 11.9. A replica has about 1,240 MiB instead of 1,066.

**The tail is probably worse, and the cause is not known.** Only two runs of 0.4 were quiet. In the worst runs a few single seconds set
the p99, and the generator lags too. The first two guesses were wrong: the spikes also occur without the client's new rule, and with the earlier
generator. Not yet tried: the page faults of the growing table of ended holds, and its share of each checkpoint.

## Failures of whole test runs

| Failure | Cause |
| --- | --- |
| The address space of a replica | [276](../bugs/276-address-space-of-the-undo-log.md) |
| Two benchmark tests got "broken pipe" instead of a worker's error | The coordinator failed at a pong before it had read that error. Fixed. |
| `TestStatusReportsAStoppedConsumer` timed out at a load average of 600 | Not traced. Side by side it took 15.2 s on 0.4 and 17.9 s now. |
| 20 tests of `packlognode` timed out with the race detector, at a load average of about 80 | Not traced. On a less loaded machine the package passed in 69 s on 0.4 and 82 s now. Over a third of its CPU time is in the kernel, where threads wait for the process's memory map. |
| Two seeds of [2121](2121-seeds-after-the-redesigns.md) never served | The replica accepted a forced quorum with an empty log, which the command refuses. Fixed in 4e06e50f. |
