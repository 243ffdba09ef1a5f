# 197: The promise check after the changes since 2d8a5a7

An independent repetition of [entry 149](149-promise-check-of-the-release.md). No run broke a safety promise. One liveness defect was found:
on a network with a limited packet rate, the default transport did not recover from a pause of the gateways.

## What the check lacked

- Three of four writers, and all readers, set `Dial` and so used TCP. Now 5 writers in 8 and all readers use the default transport.
- No fault sent SIGTERM and then deleted the watermark. New: `recreate_each`, `recreate_all`, `recreate_needed` and `restore_sealed_copy`.
- No node was slow. New: `stutter_primary`, `stutter_gateway`, `stutter_all`, `slow_primary`, `slow_gateway` and `kill_forwarder`.
- A snapshot ended at the first non-zero offset, which is now its first batch. Consumers also call `Release`.

Three expectations of the check failed and were changed. Each had passed on the release.

| Fault | Failure | Cause | Change |
| --- | --- | --- | --- |
| `reinstate_primary` | No rollback in 10 partitions, in 3 of 4 random runs | The partition lasted until every client was served, over 2 s, so the old primary fetched a checkpoint instead | It ends at the successor's first acknowledgement. A rollback is still required, and 6 of 6 faults then had one. `isolate_primary` still requires service during the partition. |
| `unreachable_primary` | The primary kept its role | Gateways now forward, as documented | Every client must be served for 5 s |
| `connection_limit` | Never `healthy` | A node at its limit is now `degraded`, as documented | Every replica must vote, and every client be served |

## Congestion that did not end

3 replicas and one machine with 2 gateways, an MTU of 1,500, and `deployed.json` with 8,000 clients. The machines' network is a tunnel
that passes roughly 200,000 packets/s. Both gateways were paused for 4 s. One run each; the machines' speeds differ by up to a factor of 2.

| Build | Transport | Requests/s | After the pause |
| --- | --- | --- | --- |
| 2d8a5a7 | TCP | 20,000 | p50 of 12 ms after 5 s |
| e64608c, on the same machines | Default | 20,000 | p50 of 2.8 s and 10,000 requests/s after 20 s |
| e64608c | Default | 10,000 | p50 of 2.1 s and 7,000 requests/s after 24 s |
| Before standby connections | Default | 20,000 | p50 of 1.5 s after 140 s, with further faults meanwhile |
| e64608c | TCP | 20,000 | p50 from 0.2 to 3.3 s during 28 s |
| e64608c | TCP | 10,000 | p50 of 16 ms within 5 s |

The gateways received 73,000 datagrams/s for 14,000 requests/s. The backlog overflowed a queue in the network, the gateways reported a *lossy path*,
and their own input delay stayed low, so the clients probed early. The usual time of an exchange is sampled only without a probe, so it never grew.
`TestCongestionEndsAfterAPause` models a shared queue, with 1.5, 2 and 3 times the needed packet rate and 3 queue lengths.

| Option | Cases of 9 that recover in 20 s |
| --- | --- |
| As it was | 0 |
| A budget of early probes: 3, plus one per 8 inputs | 6 |
| That, and only a reply that leaves nothing unacknowledged undoes the backoff (**chosen**) | 9 |
| The same with 4, plus one per 4 inputs | 7 |
