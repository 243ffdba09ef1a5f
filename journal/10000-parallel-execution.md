# A pool of workers, and evaluation before the commit

## Problem

One thread applies every request. In a replay of `tour` it is busy all the time, at 450 to 750 ns per request, while decode with admit takes a third
of that and encode a tenth. The goal is 2.5 times the rate of release 0.6 on 8 CPUs, for `tour`, `season` and `on_sale`. This entry is the
part that needs no new format. Writes stay on one thread, so it cannot reach that goal.

## Method

`tools/replaybench` records a workload with `--packs` from release 0.6, and replays it through the primary's stages. Each replay reproduced the results, the
digest and the state hash of release 0.6, and with the recorded prepares also each logged digest. The prepares were
merged up to 4,000 requests or 1 MiB, as under a backlog. `season` was recorded below its rate, at which release 0.6 saturates. *One show* is `tour`
with a single show. The processor is a virtual AMD EPYC.

## Results

Thousands of requests per second on 8 CPUs of a quiet 32-core machine, which ran four replays at a time. Each cell is the range of three alternating runs.

| | `tour` | `season` | `returns` | `on_sale` | One show |
| --- | --- | --- | --- | --- | --- |
| Release 0.6 | 1,307 to 1,339 | 305 to 331 | 945 to 1,055 | 979 to 1,114 | 2,941 to 3,123 |
| One worker: the finish stage, and the cache of classes | 1,399 to 1,469 | 401 to 429 | 1,065 to 1,114 | 1,177 to 1,243 | 3,289 to 3,558 |
| Six workers, without parallel decode and encode | | | | | 4,271 to 4,873 |
| Six workers, evaluation forced | 1,424 to 1,475 | 369 to 386 | 920 to 1,060 | 1,034 to 1,089 | 6,770 to 6,974 |
| The same, with workers that always poll | 1,711 to 1,796 | | | | |
| Default | 1,436 to 1,467 | 383 to 434 | 1,017 to 1,170 | 1,124 to 1,245 | 6,530 to 7,463 |
| Its median over that of 0.6 | 1.10 | 1.35 | 1.09 | 1.14 | 2.45 |
| Requests that forced evaluation answers | 73% | 11% | 21% | 33% | 93% |
| CPU time on two cores over that of 0.6, medians | 1.04 | 0.80 | 1.00 | 1.10 | 1.01 |

The cache of classes matters only for `season`: by itself it lowered apply from 2,891 to 2,072 ns (one run each on a busy machine). The last row has the recorded prepares and no pipeline.

**So the goal of 2.5 is missed on all three workloads.** Evaluation pays only once a sale is sold out. On `tour` the commit alone takes three quarters of the time that remains, for a fifth of
the requests.

In those runs the caller started two workers, and each worker a further one. They arrived too late for a series, which is why polling gained so much. The caller now starts all that the jobs need.
A second benchmark, with new recordings, measured that final design:

| | `tour` | `season` | `returns` | `on_sale` | One show |
| --- | --- | --- | --- | --- | --- |
| Release 0.6 | 1,205 to 1,355 | 304 to 347 | 903 to 974 | 972 to 1,038 | 2,760 to 3,126 |
| One worker | 1,155 to 1,539 | | | | |
| Evaluation forced | 1,522 to 1,832 | | | | |
| The same, with workers that always poll | 1,650 to 1,777 | | | | |
| **Default** | 1,366 to 1,482 | 381 to 407 | 892 to 915 | 1,073 to 1,193 | 6,501 to 6,530 |
| Its median over that of 0.6 | 1.17 | 1.23 | 1.00 | 1.08 | 2.18 |

Polling no longer gains, and would double the CPU time. **But the trials leave a sixth of the rate of `tour` unused:** the default evaluates 23 to 35% of its requests, and forced evaluation 77%.
I suspect that two neighboring periods differ by more than the gain, and that one wrong decision lasts too long. Longer averages, or a lower threshold for staying on, are untried.


## Decisions

**Validate, do not reorder.** The workers compute results from the state before a series, with the keys that they have read. The commit keeps a result
unless one of those has been written. So the log order stays, and whether to evaluate is a local choice.

**Sequences are predicted.** Each result has the number of earlier events. Patching it at the commit would move every result's cache line to that thread. Admit
predicts it instead, as if each idempotency key were new. A wrong prediction discards the later results, and starts a new series.

**The commit prefetches only for what it executes.** The workers copy the commands that they could not answer into one buffer, which the existing prefetcher
reads as if it were the prepare. So the prefetcher did not change, and a library's `Prefetcher` works too.

**Keys come from the places that all rules write through** (`inventory/write_keys.go`), and any privileged operation discards everything. The evaluator
shares the conditions of the direct paths. Of 17 deliberate faults, each in one line, the comparison of schedules finds 15. The other two are redundant today: a slot
changes only with its ticket, and a new ID gets no tombstone without a reservation or a record. The first version of that test missed five, because its traffic had
almost no successful transfer or cancellation, and no lagging sweep. The simulator finds omitted read keys in 9 of 40 seeds, and passed 10,000 new ones.

**Finish is a stage, not shards.** The digest and the reply cache take 40 to 70 ns, a tenth of apply. On the primary's encode thread they cost apply
nothing, need no wake-up, and keep one writer per chunk. That thread would limit the rate from about 12,000,000 requests/s. The hash of the changes stays in apply, while the records are in its cache.
A backup still finishes on the thread that applies. I tried both other threads for it, but in three scripted simulations a returning replica then never caught up: those
give the encode or the decode worker a delay that only the primary paid so far.

**Workers are goroutines that end.** An idle pool has no thread and no memory. With up to 3 CPUs there is no pool.

**A worker polls in proportion to its work.** Apply with forced evaluation of `tour`, relative to one worker, in series of 1,024. Each is one run on a busy machine, scaled by the time of admit in that run:

| Polling | Workers | Gain | CPU time, ns per request |
| --- | --- | --- | --- |
| | 1 | 1 | 730 |
| 50 µs | 6 | 1.10 | 1,360 |
| 1 ms | 2 | 1.16 | 1,180 |
| 1 ms | 3 | 1.22 | 1,550 |
| 1 ms | 6 | 1.35 | 2,520 |
| 4 times its work | 6 | 1.24 | 2,040 |
| 4 times its work, series of 4,096 | 6 | 1.28 | 1,620 |

I had expected a start to be cheap beside a series. It takes about 80 µs, which is longer than the evaluation of 1,024 requests on six threads.

**Trials turn evaluation on.** It needs answers for 40% of the requests, and 10% less elapsed time than a neighboring period without it. That also covers workers that get no
CPU: a worker that is paused in a job must be waited for, because it reads the state that the commit would write. With three replicas and the generator on 8 CPUs,
`tour_pipelined --packs` saturated at 1,279,000 to 1,413,000/s, and without evaluation at 1,315,000 to 1,343,000/s (three alternating runs each).

**Decode and encode use workers only while they limit the rate.** At first they did for every large prepare. That added 25 to 50% CPU time and gained nothing, since they wait for apply.

**The cache of classes grows.** The profile of `season` showed that its 16,000 classes, each with a key for searches and one for counts, emptied the 4,096 entries again and again. A search then
took the general path, for which nothing is prefetched.

## Where apply's time goes now

Percent of apply, with merged prepares:

| | `season` | `returns` |
| --- | --- | --- |
| Prefetching, which includes the stalls of a full queue of misses | 30 | 23 |
| Holds in a show | 27 | 25 |
| of which tickets, customers and the index | 16 | 14 |
| of which the search, with the refresh of counters | 5 | 5 |
| Confirmations and releases of a reservation | 20 | 37 |
| of which identities and records of ended holds | 6 | 19 |
| Best available in a section | 9 | under 2 |
| Named seats | 4 | under 2 |
| Sweep | 2 | under 1 |

No function has more than 10% itself. A request of `season` takes twice as long as one of `returns` in the same functions, because its 19,200,000 seats miss the caches. So
lanes suit it: each has its own misses. `returns` has one show, and needs cheaper releases first. They probe the ended holds and the tombstones several times.

## How lanes fit in

- **Decode** has jobs by pack, and can sort each job's commands by lane. **Admit** already assigns the sequences, and each result has a fixed offset. So lanes can write results in any order.
- A lane is one job of a `workerpool.Group`, in the place of `commitSeries`. Each has its own `conflict.Set`, and its own `evaluationSelector`, so a sold-out show is evaluated while another sells. A job may
  call `Run` on another group, because a caller never waits for a job that has not started.
- **Finish** needs only a task whose lanes are all done, and follows the log order by itself. Lanes can therefore run several prepares apart. The hash of the changes must become one per lane.
- Two things are missing. The pool hands out jobs in order, so a lane needs affinity to keep its cache. And a predicted sequence must become exact, by looking up idempotency keys in admit, because a lane cannot be
  discarded like an answer.

## Not done

- The workers do not copy snapshots.
- Requests with an idempotency key or with limits of a credential are not evaluated, and neither are lookups once a channel holds a seat. So HTTP's writes gain nothing.
- Small prepares are not merged for a replay, so a restart gains less than a saturated primary.
