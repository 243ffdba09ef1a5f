# 3063: The memory of a long sale

**Question.** Does `tour_pipelined --rate 500000 --duration 15m` refuse nothing, in flat memory of at most 4 GiB? **Memory is flat and no table fills, but at the full rate one replica exceeded 4 GiB after a stall.**

Both runs shared their machine with other work, which caused their dropped requests and probably their view changes. `retention_bytes` was 2 GiB, because with the default
the three replicas took 24 GB of disk after five minutes. Neither run had a violation.

| | 30 minutes through gateways | 10 minutes with `--packs`, which needs less CPU time |
| --- | --- | --- |
| Acknowledged requests/s; in all | 346,000; 625 million | 471,000, then 502,000; 292 million |
| Checked requests that were not counted as acknowledged, which bounds the refusals | 23, not examined | 0 |
| Records in `ended_holds`, from the seventh minute | 33 to 39 million | 44 to 46 million |
| Replica RSS then, MiB | 3,530 to 3,710 | 3,740 to 3,810; after a stall 3,910 to 3,960 |
| `peak_rss_mib`; `rss_growth_ratio` of the second phase | 3,712; 1.01 | 4,301; 1.05 |

Only one replica exceeded 4 GiB, in the minute after stalls of up to 555 ms at 462 s. Which buffer grew was not traced. No undisturbed run at the full rate exists.

| Part of the first run's RSS | MiB | What would reduce it |
| --- | --- | --- |
| Ended holds, 35 bytes per record | 1,340 | A record and its tag take 21. The pages of a partition split at nearly the same time, so they are 50 to 94% full. Repacking a partition once its date is a minute old would save up to 500 MiB. |
| The other state | 1,110 | Fewer than 2,097,152 expired tickets |
| Go heap, of which 257 are live | 720 | More frequent collections, which stop the loops ([entry 005](005-replica-latency.md)) |
| Copy buffer and undo log | 512 | Returning them after each checkpoint, at the price of page faults during the next |

None of these was built.

`soak` still misses its memory criteria, for the reason in [entry 2261](2261-ended-holds-at-their-limit.md), and was not run. These runs support the calculation:
160,000 records per second added about 370 MiB per minute for five minutes.
