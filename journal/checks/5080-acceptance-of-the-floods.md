# 5080: Whole runs of the three floods

[The shorter queue](../3080-shorter-queue-in-a-flood.md) and [the pacer](../3081-http-pacer.md) had been measured only in floods of 8 s.
These are whole runs of commit 1e861496 on an otherwise idle machine of 32 cores. A run is quiet if the host took at most 5 CPU-seconds.

| Workload | Steal, CPU-seconds | Fans' p99; of their confirms (limit 25 ms); worst second (limit 100 ms) |
| --- | --- | --- |
| `tour_flood` | **3.3** | 13.5; 18.4; 28 |
| | 8, 16 | 15.6; 20.5; 33 and 14.2; 20.2; 25 |
| | 12, 25, 100 | 19.2; **39.9**; 43 and 15.4; **25.4**; 27 and **35.8; 71.6**; 77 |
| `tour_flood_shared` | **1.2** | 15.7; 17.7; 48 |
| | 24 | 16.0; 20.6; 58 |
| | 20, 23, 39 | 16.9; **26.6**; 29 and 16.1; **26.9**; 30 and 19.7; **30.6**; 41 |
| `tour_flood_http` | **3.5** | 8.6; 12.1; 14 |
| | 15, 18 | 8.7; 11.3; 35 and 9.5; 14.5; 28 |
| | 40 | 22.5; **36.7**; 58 |

All other criteria held in every run. Six of the runs, among them the quiet ones, had a build that traces the stages.

## Why the confirms fail first

Confirms are not served later: in each interval their p99 is that of the fans' other requests. But they follow their holds by 2 to 5 s, and the flood sells the shows out,
so they are concentrated in its first seconds. Their p99 therefore weighs its onset more.

The steady p99 is 10 to 13 ms, and 20 to 39 ms in seconds 7 and 15 or so, whose cause was not traced. In the first 200 ms it is 21 to 29 ms in a quiet run, and up to 62 ms otherwise.
For the first 100 ms the bots' own machines are saturated, and each bot sends about 250 requests/s, like a service of `tour`. Then each fills its pipeline of 64 requests,
of which the first still count as light. In those 50 ms, 60% of all requests use the light lane, whose floor the window cannot lower.

## What failed

Pipelined requests were made light only while their lane held less than the window or a cost of 16,000. Floods of 1 s, alternately, on 24 CPUs of a busy machine:

| | Fans' p99 in the first 300 ms | Thousands of requests per second |
| --- | --- | --- |
| Unchanged | 39, 29 | 941, 874 |
| Bounded | 33, 114 | 292, 102 |

That gains nothing, and it would again throttle the services at the opening of `tour`. The scheduler stays as it is.
