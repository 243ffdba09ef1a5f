# 492: The checks of 3a4d990

No check found a wrong answer.

| Check | Extent |
| --- | --- |
| [Promises](490-promise-check.md), one machine | Both applications with 3, 5 and 6 replicas, 90 s each: 154 faults, 948,958 acknowledged requests |
| Promises, separate machines, ticketing | Beside 400,000 requests/s; power loss on one replica, then on all. 88,032 acknowledged requests. Service resumed about 2.7 s after the restart. |
| Promises, separate machines, event log | The same faults without other load, and without naming the outage. 73,291 acknowledged requests. |
| The benchmark's checks, event log | 400,000 requests/s without a consumer; power loss on all replicas for 2 s, and a stall of 2.9 s |
| Simulator | 1,150 seeds from each of 1,000,000 + 1,150 n for n below 87, plus 10,000,000 for odd n. Every fifth n ran the event log. |

The on-sale between machines, in the order of the runs; p50 / p99 in ms. A further run of 3a4d990 did not start, because workers of an aborted run joined it.

| 3a4d990 | 2924e55 | 2924e55 | 3a4d990 | 2924e55 | 3a4d990 |
| --- | --- | --- | --- | --- | --- |
| 17.3 / 37 | 35.2 / 73 | 20.2 / 46 | 16.2 / 46 | 19.6 / 44 | 14.4 / 34 |

## Failures

- `TestFailureTimeoutAboveTwoSecondsIsHonored` failed once on a busy machine, because a slow primary transferred its role. That rule is
  independent of the timeout. The test now accepts only that transfer; a model review confirmed the diagnosis and narrowed the assertion.
- At 1d65d75, `go test ./...` on 2 cores failed in `TestSnapshotIsReadDuringTheLoad`, whose snapshot preceded the first write. The benchmark now
  repeats an empty snapshot. The run on 2 cores was not repeated. `test/operations` took 543 s of its 600 there.
- At 1d65d75, each fuzz target ran for 15 s. `FuzzHandlePacket` ended with "context deadline exceeded" and no failing input. The others passed.
- `TestOnlyLargeWritesLeaveTheLoop` failed once. It read a flag that a second flush clears if the goroutine has already ended, and now reads the writer's buffers.
- **Open:** `TestRollingRestartFailsNoRequest` failed once on a busy machine, with no failed request. The view change after a stopping primary's transfer timed out,
  and the next view was its own again. Its transfer then gave up with "no backup is in normal status", 13 ms before it did step down. It should wait.
