# 2261: Ended holds at their limit

**Problem.** The table forgot no ID younger than five minutes, so its 67 million records allowed 220,000 per second. Above that, every hold got
`state_full`: after 200 s of `on_sale` at 750,000 requests per second, and after a minute of `pipelined`. One credential could cause the same with random IDs.

| Option | Verdict |
| --- | --- |
| A larger default | `pipelined` would need 10 GiB. |
| Smaller records | Entry 2010 has the wrong answers of a shorter key. |
| A shorter minimum age for everybody | It refuses IDs that the table has room for. |
| Forget IDs from 30 s on, but only the records above the limit | Chosen. Each hold that now gets `reservation_id_too_old` would have got `state_full`. |

The sweep needs seconds to react, so holds with a current UUIDv7 may exceed the limit by an eighth. That part is also out of reach of a flood of random IDs.

A flood of dated IDs needs a share by credential. A record has no room for its owner. Counting what a credential has added in the last hour would make the
busiest honest one look like the flood. So a credential is charged only while the table is over its limit, which costs nothing otherwise.
It may then add records while it leaves as many free. Under a flood that keeps the eighth full, another credential gets about two million records.

## Measurements

`BenchmarkSustainedCheckouts` and `BenchmarkSustainedReleases` drive the state machine with logged time and the default limits. No event was refused.
The machine had a load above 100, so their latencies mean nothing.

| Traffic | Logged time | MiB of pages | Age of the newest forgotten ID |
| --- | --- | --- | --- |
| 60,000 orders per second, 60% released and 40% abandoned: about what the seats of `tour_pipelined` allow | 30 min | 1,500 from minute 6, and 1,505 at the end. The process had 2.0 GiB. | At least 300 s |
| 330,000 releases per second: `on_sale` at 750,000 requests | 7 min | 2,135 from minute 4 | 204 s |
| 1,100,000: `pipelined` | 3 min | 2,381 from minute 2 | 62 s |

Forgetting looks up the reservation of each record, which missed the cache twice. Prefetching them by page took the sweep from 17% to 8% of the second
run's CPU time, in one profile each. In the first run, expiry and compaction take 25%, and are not prefetched.

## `soak` misses its memory criteria

It releases about 170,000 holds per second for 300 s. At 31 bytes per record that is 1.5 GiB beside the rest of its 2 GiB, and the table still grows when the run ends.
Its last quarter has about 750 MiB more than its second, where `rss_growth_ratio` allows a tenth of at most 2 GiB. That would need records of 8 bytes with their free space, which cannot hold
the key. Forgetting early above 16 million records would fit, but the five minutes would then hold only up to 55,000 records per second. They stay. This is calculated, not run.

## Pools

Each show's pools could take half of the free tickets, so ten shows left a thousandth. In the last eighth of the table they now take a 33rd.
