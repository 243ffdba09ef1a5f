# 1080: Unstable tests on two busy cores

A model-written audit and the runs of [714](../checks/714-rerun-of-all-first-cases.md) named these tests. Each ran on 2 cores beside busy loops, on a
machine with other load. The table has failures and runs, before any change to the test.

| Test | 4 to 10 busy loops | 24 to 30 busy loops |
| --- | --- | --- |
| `unreachable_primary` | 0 of 10 | 8 of 32 |
| `TestDelaysReachTheClients` | 0 of 8 | 1 of 3 |
| `TestKillDuringRollback` | 0 of 18 | 0 of 8 |
| `TestStandbysBehindHAProxyHideAPausedGateway` | 0 of 8 | 0 of 8 |
| `TestDevRunsTheCommandsThatItSuggests` | 0 of 10 | 0 of 3 |
| `TestCommandsWaitThroughViewChanges` | 0 of 10 | 0 of 3 |
| `TestStreamsOfOneCredentialLeaveStreamsToAnother` | 0 of 10 | 0 of 3 |
| `TestBenchmarkDeletesOnlyItsOwnShows` | 0 of 10 | Not run |

## Changed

- **`TestDelaysReachTheClients`** required a slow request under `sync`. The product counts a request under `cpu_wait` if that is half of its
  latency. Accepting either was weaker, and is undone ([1223](../checks/1223-check-of-scheduling-scan-and-packet-fixes.md)). The test now also requires a
  mean above 16 ms in `sync`.
- **`TestBenchmarkDeletesOnlyItsOwnShows`:** the failed run's output ends while the benchmark reads 10,000,000 seats, the default for 32 cores.
  The test kills a command after a minute, and ignored that. It now reports a killed command. A smaller inventory is undone too.

## Not changed

- **`unreachable_primary`** needs the primary to stay. In the four failures whose logs were read, a starved primary had handed over its role
  or missed its timeout, which ends the fault. None had another violation. A retry, a longer timeout or an exception would weaken the test.
- **`TestStreamsOfOneCredentialLeaveStreamsToAnother`:** the replica's log shows that the `EOF` was its timeout of 5 s for a TLS handshake, at a
  load average above 240.
- **`TestFiveReplicasWithTLS`** passed one more run. [970](970-replicas-did-not-start.md) stays untraced.

`TestPreparesExecuteBetweenSlowStateReads` timed out once. [1222](1222-state-read-test-queried-the-primary.md) has a cause.
