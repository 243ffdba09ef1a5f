# 7021: Where the time of the tour goes

One run of `packlog bench --workload workloads/tour.json --no-restore-check` on 37780b13, with no violation. It is the single-machine size, the largest available:
one virtual machine with 32 vCPUs (AMD EPYC) for 3 replicas, 2 gateways and 60,000 clients. The full size has 5 replicas on their own machines and twice the opening's rate.
The host was contended, and a test used about one core during the first seconds. [6060](6060-cost-of-the-fixes.md) has runs on a quieter host. Nothing was optimized.

| | Opening | Peak | Limit, and how it is counted |
| --- | --- | --- | --- |
| Offered and acknowledged requests/s | 500,000 and 499,859 | 400,000 and 401,128 | The load is open loop, and every request was acknowledged. |
| Duration | 10 s | 30 s | The schedule. The measured CPU time of all processes would fill 32 vCPUs for 7.5 s and 20.7 s. |
| Typical request (p50) | 23.0 ms | 11.2 ms | 0.39 ms: three loopback round trips of 0.073 ms, and one synced write of 0.17 ms |
| Slowest 1% (p99) | 393 ms | 99.6 ms | The same |
| p99.9, and the last request | 530 and 799 ms | 162 and 368 ms | |
| vCPUs: computing in user space | 34% | 31% | |
| In the kernel and its network interrupts | 37% | 33% | |
| Idle with a disk write pending | 1% | 2% | |
| Idle otherwise | 21% | 27% | |
| Withheld by the host | 8% | 8% | |
| Threads of the nodes that wait for a CPU, on average | 11.6 | 9.3 | They ran on 13.9 and 13.1 vCPUs. |
| Disk writes, and the device's busy time | 373 MB/s, 58% | 374 MB/s, 65% | 1,860 MB/s in synced writes of 4 MiB |
| CPU per request: replicas, gateways, generator | 9.4, 18.3, 18.3 µs | 11.3, 21.2, 20.6 µs | |

The shares are differences of `/proc/stat`, `/proc/diskstats` and each thread's `schedstat` at the ends of a phase, so they cover all requests, not only the fastest 90%.
The limits are medians of 5,000 UDP round trips of 400 bytes between two Python processes, and of 500 direct, synced overwrites of 128 KiB, just before the run.

## Why the last requests were last

The gateways count each request under its longest [stage](../../docs/reference/monitoring.md#slow-requests). Over the whole run, 760,000 of 17 million took more than 64 ms:

| Longest stage | Share of those | Mean of all requests |
| --- | --- | --- |
| `cpu_wait`, which overlaps the others | 43% | 10.2 ms |
| `socket` | 24% | 2.5 ms |
| `link` | 15% | 4.2 ms |
| `execution` | 10% | 4.2 ms |
| `sync` | 3% | 5.1 ms |
| `pack_wait` | 3% | 1.9 ms |
| `reply` and `prepare_wait` | 2% | 1.6 ms |

No fault was injected, and no view changed. The slow requests mostly waited for a CPU although over a fifth of the vCPUs were idle: the benchmark assigns each process its CPUs, and the
host withheld 8%. The generator itself lagged by 65 and 47 ms at p99, which is part of every latency. The opening's tail is in its first two seconds.
The gateways and the generator take four fifths of the CPU time, so this size says little about the replicas' own limit. [5210](5210-profile-between-machines.md) has that between machines.
