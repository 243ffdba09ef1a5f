# 10250: Where the time goes after the parallel evaluation

**None of the four required figures is met.** No run had a violation. Latencies are p50 / p99 in ms, and *failed* means that over 1% had no result.

b7b3d973 (*new*) and ad0ee9df (*0.6*) alternated on 32 AMD EPYC vCPUs with three replicas, encrypted and with default settings. `returns` ran only on the new code.
Both had the generator of b7b3d973: `packlog bench --node-executable FILE --workload workloads/NAME.json --no-restore-check`. A run is *quiet* with at most 15 CPU-seconds of steal.
Nothing was profiled. **The limit** is [about 1.5 / 3](10020-time-profile-of-0.6.md#one-machine) at the offered rate; it was not measured again.

| | Required in three quiet runs in a row | Result |
| --- | --- | --- |
| T13, `tour` | p99 of 50 in the opening and 25 at the peak | Missed: 39 to 112, and 39 to 51 |
| T20, `season` | All of 400,000/s, p99 50 | Missed: saturates at 282,000 to 293,000/s |
| T21, `returns` | p99 40 | Missed: 45.7, 44.8 and 39.8 |
| T22, `storefront` | All of 250,000/s, each p99 50 | Missed: saturates at 157,000 to 160,000/s. Only one run was quiet. |

## Every run

Each cell has runs 1, 2 and 3. The acknowledged fraction and the steal are those of the whole run.

| | Acknowledged, 1,000/s | Fraction | p50 | p99 | Generator's lag, p99 | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `season`, 0.6 | 220; 247; 242 | 0.67; 0.75; 0.73 | 6,156; 5,915; 5,845 | failed | 0.3 | 0.4; 0.3; 1.4 |
| New | 282; 289; 293 | 0.79; 0.82; 0.83 | 809; 928; 1,179 | failed | 0.3 | 0.9; 0.5; 1.2 |
| `storefront`, 0.6 | 154; 153; 155 | 0.68; 0.68; 0.67 | 216; 131; 148 | failed | 5,079 | 27; 8.8; 5.0 |
| New | 159; 160; 157 | 0.71; 0.71; 0.70 | 32; 68; 156 | failed | 5,046 | 3.8; 22; 61 |
| `tour` opening, 0.6 | 327; 500; 500 | 0.97; 1; 1 | 1,821; 9.3; 7.5 | failed; 67; 65 | 1,753; 0.4; 0.5 | 122; 13; 1.6 |
| New | 499; 500; 500 | 1 | 17; 11; 7.8 | 112; 82; 39 | 1.6; 0.7; 0.4 | 12; 12; 2.2 |
| `tour` peak, 0.6 | 440; 401; 401 | | 48; 12; 5.8 | 5,128; 114; 56 | 1,319; 0.6; 0.3 | |
| New | 401 | | 6.0; 8.9; 5.3 | 48; 51; 39 | 0.4; 0.6; 0.3 | |
| `returns`, new | 404; 404; 405 | 1 | 15; 14; 14 | 45.7; 44.8; 39.8 | 0.5; 0.3; 0.3 | 12; 0.9; 1.4 |

In `storefront` the p99 of HTTP calls and of reads failed in all six runs; the number of failed reads was not recorded. That of the services was 235, 162 and 181 in 0.6, and is 38, 88 and 189.
The p99 of reads is 7 to 11 in the new `tour` (4.4 and 5.0 in the quiet runs of 0.6), and 3.1 to 3.6 in `returns`. The contended `tour` of 0.6 had two view changes.

## Where requests waited

The mean of each [stage](../docs/reference/monitoring.md#slow-requests) in ms, in the run with the least steal. `cpu_wait` overlaps the others.

| | `socket` | `pack_wait` | `link` | `prepare_wait` | `sync` | `execution` | `reply` | `cpu_wait` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `season`, 0.6 | 103 | 4.1 | 2.1 | 2.2 | 68 | 62 | 0.3 | 34 |
| New | 188 | 2.3 | 1.6 | 1.4 | 16 | 22 | 0.2 | 9.9 |
| `storefront`, 0.6 | 2.0 | 3.1 | 4.9 | 0.8 | 5.7 | 2.4 | 0.8 | 12 |
| New | 0.5 | 1.0 | 1.9 | 0.6 | 4.0 | 1.0 | 0.1 | 8.3 |
| `tour`, 0.6 | 0.4 | 0.9 | 1.6 | 0.4 | 2.6 | 2.2 | 0.3 | 3.8 |
| New | 0.3 | 0.8 | 1.4 | 0.4 | 3.3 | 1.2 | 0.3 | 3.4 |
| `returns`, new | 0.3 | 1.2 | 1.2 | 1.0 | 4.2 | 7.1 | 0.3 | 3.8 |

## What the processes did

The peak of the same runs. Each role has its µs per acknowledged request, and the idle percent of its median process's CPUs.
The last two columns are the median and the last process; of two gateways only the last was recorded.

| | All replicas | Gateways | Generator | A replica's MB/s; disk busy % | Replica's lag, ms | p99 inside a gateway |
| --- | --- | --- | --- | --- | --- | --- |
| `season`, 0.6 | 20; 64 | 6.2; 76 | 14; 67 | 145; 30 | 206; 604 | 517 (one gateway) |
| New | 17; 62 | 8.3; 64 | 15; 53 | 140; 37 | 204; 205 | 2,029 |
| `storefront`, 0.6 | 36; 18 | 68; 11 | 65; 15 | 71; 48 | 13; 22 | 215; 222 |
| New | 35; 17 | 66; 12 | 60; 20 | 70; 51 | 15; 72 | 37; 37 |
| `tour`, 0.6 | 13; 22 | 23; 24 | 19; 37 | 104; 70 | 7.9; 15 | 61 |
| New | 13; 22 | 20; 33 | 19; 38 | 102; 72 | 6.9; 7.0 | 42 |
| `returns`, new | 13; 48 | 12; 41 | 16; 38 | 122; 58 | 8.8; 9.9 | 59 |

## What limits each workload

- **`season` waits.** Over half of each role's CPUs are idle, and the disk is 35 to 50% busy. Requests queue in front of the gateway's read, and inside the cluster most for execution and for the backups,
  which lag by 100 to 200 ms. That points to execution, but these runs do not exclude the gateway's admission.
- **`storefront` is short of CPU.** The gateways use 86 to 90% of their CPUs and the generator 81 to 84%, and both cost nearly as much per acknowledged request as with 0.6.
  The generator's lag of 5 s equals the timeout of a read, so these runs do not separate the gateways' limit from the generator's. The gateways are equally slow: there is no straggler.
- **`tour` waits for CPUs and for the commit.** The opening leaves 14 to 28% of each role's CPUs idle, and `sync` is the longest stage. The peak's p99 is below that of 0.6 in all runs; the opening's is not.
- **`returns` waits for execution,** 7 of about 15 ms, with a third or more of all CPUs idle.
