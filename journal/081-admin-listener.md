# 081: Status and metrics that cost the data path nothing

## Problem

The cores have no goroutines or atomics, and the primary has about 1 µs per request. Metrics must not change either.

## Choice

The cores update plain counters and `metrics.Histogram`, a fixed array. A scrape posts one function to each event loop, copies the values, and converts them on the HTTP goroutine. The Prometheus library's own counters were not tried on the data path: each is an atomic operation on a cache line that the loops would share, and the simulator would need a registry per replica.

Results are counted by status at the gateways, which scale out and read each result anyway, instead of on the execution lane.

One run of 1,000 calls on an idle three-replica cluster, on a busy shared machine:

| Call | CPU time of the replica process | Response |
| --- | --- | --- |
| `/metrics` | 3.0 ms | 23 KB |
| `/v1/status` | 0.7 ms | 1.7 KB |

A scrape every 5 s is 0.06% of one core. The size of the data directory is cached for a second, because it takes one `stat` per file.

pprof is off by default (`--pprof`): an execution trace or a CPU profile slows the node while it runs. Its cost was not measured. Local clusters always serve it.

## Wrong guesses

- **A replica in normal status in the primary's view is a voter.** A backup that is cut off stays in normal status, because a view changes only with a majority's votes. `status` called a cluster healthy in which one replica had no link at all. A voter now must not be waiting for a view change, and the count is capped by the peers that the primary hears.
- **The page's lookups are invisible.** They go through the log. Opening the page on the cluster that `packlog bench` starts for itself makes check 2 report events that no client sent, 145 per second for 36 sections. That is the checker working. A benchmark of a running cluster expects other clients.
