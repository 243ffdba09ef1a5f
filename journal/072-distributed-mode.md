# Distributed benchmark runs

## Problem

2,000 client processes on 100 one-core machines must share one workload and start time, and be checked together. The machines have no shared disk, and
their wall clocks agree only within tens of milliseconds, or are set wrong on purpose.

## Merging

Each process could write a report and a history for a later merge. That needs a way to collect 2,000 files, a start time from wall clocks, and a disk that holds the history.
Instead workers dial one coordinator, with the same protocol that local workers use over a socket pair. Every local run therefore tests the distributed code,
and the search for the highest rate works unchanged. The coordinator receives 40 MB/s at 400,000 requests/s.

## Clocks

Only monotonic clocks are used. A pong is stamped between the ping's departure and its own arrival, so each round trip confines the offset to an interval, whatever
the asymmetry. The worker intersects these intervals, widened by 1,000 ppm of drift, and fixes its offset after eight. Later pings, every 2 s, only keep the bound tight:
without them the drift allowance would reach 3.6 s in an hour. The checker widens every request by its chunk's bound, so a clock error can weaken check 4 but cannot cause a violation.
With 400 workers on one overloaded machine the largest bound was 7.7 ms.

## A light worker

A machine has 250 µs per request at 4,000 requests/s. Measured with 20 workers pinned to one core of the shared machine, 200 requests/s each, two alternating runs:

| Waiting | CPU µs per request | Context switches per second and process | Lag p99, ms |
| --- | --- | --- | --- |
| System call through the Go runtime | 158, 144 | 1,330 to 1,700 | 9.4, 1.7 |
| Raw system call that keeps the processor | 111, 107 | 610 to 640 | 0.76, 0.70 |
| Parked in Go's network poller, with a timerfd | 109, 113 | 460 | 0.77, 0.76 |

The runtime's monitor thread woke two to three times for each wait. Parking has the fewest switches but saved nothing more, and a loop's epoll descriptor inside Go's poller would wake a second
thread for every event under load. The raw wait became every loop's behaviour (entry 050).

Each request also armed a 500 ms liveness timer that later woke the loop for nothing. Discarding such timers while the loop is awake anyway gave 124 to 113 and 106 to 99 µs.
At 500 requests/s per worker, which is 1,000,000 in all, the cost is 66 µs, or two thirds of the core. A worker's RSS is 20 MB.
