# 083: Rolling restarts and new addresses

## Order of a graceful stop

On SIGTERM a node reports itself not ready, hands over the primary's role, closes the HTTP API, drains its gateway, and hands over once more in case a view change has returned the role to it. It keeps acknowledging prepares until the end, so the drain commits even when the cluster has no spare replica.

## When is the next restart safe?

The first rule called a replica healthy when it was in normal status and at most 10,000 ops behind. A script that restarted the primary three times under a 400,000 requests/s offered load showed what is wrong with it. The machine was shared and short of CPU in both runs, so only the order of magnitude counts.

| Rule | "Healthy" after a restart | View changes for 3 restarts | Longest stall |
| --- | --- | --- | --- |
| Normal status, at most 10,000 ops behind | 0.3 to 0.7 s | 9 | 2,426 ms |
| Execution within 64 MiB of the peers | 2 s, 3 s, and not within 15 s | 3 | 27 ms (only the first restart fell inside the measured phase) |

An op held 600 to 900 requests there, so 10,000 ops were the whole run. A restarted replica is in normal status within milliseconds, but it replays its log for seconds. After two quick restarts both backups were replaying. Each forfeited the view that it was offered, and the role came back to the stopping primary twice.

Two changes, measured only together:

- Readiness uses the protocol's own threshold for forfeiting a view, in bytes.
- A primary does not abdicate until some backup is within that threshold. On SIGTERM it waits at most 2 s for one.

`packlog bench --workload workloads/rolling_restart.json` measures the stall. One run on an otherwise idle 32-core machine, at 400,000 requests/s: 49.1 ms over three restarts of the primary, 4.9 ms for a gateway, and every request acknowledged. The target is 50 ms, so there is no margin; where those 49 ms go has not been analyzed. On the shared machine, at half the rate, the same workload stalled for 138 ms.

## New addresses

The first design read addresses once. Host names are resolved at each attempt, which covers a new IP address behind a name. With literal addresses, though, the peers of a moved replica must restart to find it. In a cluster of three the moved replica cannot vote until then, so the first of those restarts loses the majority.

Nodes therefore read the cluster file every 500 ms, and use its node lists for each new connection. Nothing else reloads. A file with another cluster ID or replica count is ignored with an error.
