# 10024: What each process did, in the report

**Problem.** [The time profile of 0.6](10020-time-profile-of-0.6.md) needed a script on each of 86 machines, and one run's samples were lost while they were copied.
A user's report said nothing about a slow machine.

| Option for remote nodes | Result |
| --- | --- |
| A sampling process of the benchmark on each machine | One more thing to deploy and to authenticate |
| Machine counters in `/metrics` | Every scrape would read a file per thread, and duplicate a node exporter |
| **`/v1/usage` on the admin address** | Costs nothing until it is called, and the coordinator has the credential |

Remote workers add the same counters to their pings, and the coordinator reads those of local processes itself, once per second. For a local process the
"machine" is the set of CPUs that it was assigned. A remote node of 0.6 lacks the route, and is missing from the tables.

A goroutine moves between threads, so the busiest thread of a whole phase means little. The counter sums the busiest thread of each sampling interval instead.

The last gateway is that with the highest p99 of its own histogram, whose buckets double. The last replica is that with the oldest op which another had executed.
Load machines are not ranked, since the history's latencies are not kept by worker.

**Readers.** In the runs at full size, one paused load machine set the reads' p99, because its 8 connections per thread could not catch up. A thread now opens further
ones while fewer than two are idle. A read's wait for a connection counts as the generator's lag, as its own p99: among the requests' lags, 5% of the samples would vanish.
A slow server can cause that wait too, once a thread has its limit of connections.
