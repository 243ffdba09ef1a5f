# 274: Execution is measured in time

Three rules counted bytes, although prepares of equal size differ a thousandfold in their execution time. The tests are in
`simulator/slow_execution_test.go`; each of the four for these rules was seen to fail before its change.

## A primary that lags

A replica was unfit to lead only if it was 16 or 64 MiB behind. A primary now also hands over if a backup had executed more a second
ago than it has now, and a view change skips a replica that is 300 ms behind. The comparison is between replicas, so a load that slows
all of them moves no role. With a stall of 20 s on the primary, simulated requests take under 1.5 s. The byte limits stay, because they
judge a restarted replica at once.

## Execution on the event loop

An idle primary executed a prepare of up to 16 KiB on its event loop, to save two wake-ups. The page faults of a first sale, or a chain
of `set_capacity`, then stopped its heartbeats for longer than the timeout of 50 ms. A limit on the weight would not cover the page
faults, so the rule is removed. Execution overlaps the sync, so that costs nothing measurable.

## Replay after a restart

The primary adds a checkpoint once the log since the last one has taken 0.5 s to execute. It keeps 4 s from the previous checkpoint,
and as much from the next one by log size. At 400,000 requests/s those are under 7 s apart, so by calculation it adds none, and the
replay at that rate is as long as before.

## Results

Three alternating runs on an idle machine of 32 cores. The outage kills all replicas for 4 s, after 22 s at 100,000 requests/s on 12 cores.

| | Before | After |
| --- | --- | --- |
| Stall of the outage | 9.4, 8.8, 8.7 s | 4.9, 5.0, 5.0 s |
| Requests acknowledged | 91 to 94% | All |
| p99 of a second before the outage | 3 to 6 ms | 3 to 4 ms, and 5 to 6.5 ms every fourth second |
| `trickle`, p50 | 1.17, 1.23, 1.12 ms | 1.12, 1.28, 1.13 ms |

Each change by itself, on a busy machine:

| | Stall |
| --- | --- |
| No execution on the event loop, and neither of the following | 10.9, 9.2, 9.5 s |
| Checkpoints by execution time | 5.6, 4.6, 6.0 s |
| Read the log ahead, and encode no results for it (commit 0814216) | 8.1, 9.9 s. Removed. |
