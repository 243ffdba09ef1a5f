# Fault runs and user reports

All runs use `test/promises` on loopback, on 6 cores of a machine that was saturated by other work, with up to three
clusters at a time. The times and rates are therefore not performance figures.

## Fault runs

Seeds 11 and above ran a shuffled `-faults` list without `cut_one_way`, whose failure ends a run.

| Seed | Replicas | Settings | Faults | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 3 | | 7 | 157,026 | 28,686 | A client unserved in `cut_one_way` ([100](../100-promise-checker.md), finding 1) |
| 3 | 5 | TLS | 24 | 99,186 | 4,626 | No violation |
| 4 | 6 | | 24 | 102,929 | 5,199 | No violation |
| 5 | 4 | TLS | 12 | 120,182 | 82,274 | As seed 2 |
| 11 | 3 | 2 s sessions, 8 KiB reply cache | 46 | 89,314 | 5,627 | No violation |
| 12 | 3 | 100 ms failure timeout, checkpoints every 256 KiB, 24 MiB log | 46 | 89,584 | 4,891 | No violation |
| 14 | 4 | 16 MiB log, checkpoints every 1 MiB | 46 | 96,569 | 4,698 | No violation |
| 15 | 5 | 100 ms failure timeout, 16 KiB packs | 46 | 106,018 | 5,613 | No violation |
| 21 | 6 | TLS | 46 | 108,991 | 5,844 | No violation |
| 23 | 3 | 32 clients, 6,000 requests/s | 23 | 411,426 | 21,553 | No violation |

After the fix of finding 1, with every fault and the checker unchanged:

| Seed | Replicas | Settings | Faults | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 3 | | 29 | 111,405 | 5,046 | No violation |
| 5 | 4 | TLS | 26 | 111,737 | 5,134 | No violation |
| 6 | 5 | Only one-way cuts | 5 | 14,958 | 797 | No violation |
| 7 | 6 | TLS | 21 | 43,771 | 2,069 | No violation |

A count of the clients' dials showed that the fix moves no client in `overload`, `slow_disks` or `stalled_disk`.

## Failures that users of other systems reported

Each ran with 3 replicas under recorded load, and its record passed every check. The names are values of `-faults`.

| Report | Name | How it was tried | Result |
| --- | --- | --- | --- |
| tigerbeetle PR 2923: clients block a restarted replica | `connection_limit` | 128 clients per replica at a limit of 64, and 600 silent connections per peer port; the primary is killed and restarted | Rejoins |
| tigerbeetle 2976: calls never return | `no_server` | All replicas killed; a request with a 1 s timeout | `context.DeadlineExceeded` |
| kafka-go 326: a batch timer delays single writes | `single_client` | 300 sequential requests, beside 500 requests/s | Median 5.8 ms, maximum 39 ms |
| nats-server 3517: slow disks exhaust memory | `slow_disks` | All file systems frozen for 1 s ten times, under 32 flooding clients | Largest node 307 MiB, as with fast disks |
| nats-streaming-server 970: one client starves all | `saturating_client` | One flooding client beside 8 others for 5 s | Every client is served throughout |
| pranadb PR 570: no recovery after overload | `overload` | 32 flooding clients, 716 MiB in 5 s, 512 KiB queues | Served during and after; 307 MiB |
| etcd 15247: a stalled leader revokes leases | `stalled_disk` | The primary's file system frozen for over 6 s, with 3 s sessions | Service during the stall; no session expired |
| etcd 18424: retries duplicate | `drop_replies` | Go and HTTP connections discard received data and close | No duplicate |
| librdkafka 4953: duplicates at a leader change | `kill_primary`, `pause_primary`, `isolate_primary` | Pipelined bursts, some abandoned in flight | No duplicate or reordering |
| raft 697: endless snapshot installation | `diverged_primary` | An isolated primary keeps receiving packs, is killed, and returns after its peers have truncated its ops | Rejoins |
| consul 9609: the log outruns the snapshot | `restart_at_peak` | A backup returns beyond a 32 MiB log while 4 clients flood | Healthy during the flood. The state is small, so the race is mild. |
| etcd 2819: unreadable log after a full disk | `full_disk` | All three ext4 volumes filled until the service stops; the primary is killed; space is freed | Recovers, and nothing is lost |
| nomad 12926: no leader on new addresses | `new_addresses` | All replicas reboot on other IP addresses; the gateways only reload | Recovers |
