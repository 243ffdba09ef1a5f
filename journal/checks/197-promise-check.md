# 197: The promise check after the changes since 2d8a5a7

An independent repetition of [entry 149](149-promise-check-of-the-release.md). No run broke a safety promise. Two liveness defects appear on a network
with a limited packet rate: datagram probes sustained congestion (fixed), and many gateway loops appear to do so with TCP clients (open).

## What the check lacked

- Three of four writers, and all readers, set `Dial` and so used TCP. Now 5 writers in 8 and all readers use the default transport.
- No fault sent SIGTERM and then deleted the watermark. New: `recreate_each`, `recreate_all`, `recreate_needed` and `restore_sealed_copy`.
- No node was slow. New: `stutter_primary`, `stutter_gateway`, `stutter_all`, `slow_primary`, `slow_gateway` and `kill_forwarder`.
- A snapshot ended at the first non-zero offset, which is now its first batch. Consumers also call `Release`.

Three expectations of the check failed and were changed.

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
| 3e80a47, before standby connections | Default | 20,000 | p50 of 1.5 s after 140 s, with further faults meanwhile |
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

On d89690d, which has the fix, with 20,000 requests/s on one further set of machines, one run each:

| Build | Transport | Result |
| --- | --- | --- |
| 2d8a5a7 (2 loops per gateway) | TCP | Recovers in about 6 s |
| d89690d (8 loops per gateway) | Default | Recovers in about 13 s, and as slowly without standby connections |
| d89690d | TCP | **Congested before the pause and until the end**, also without standby connections |
| d89690d, `gateway.loop_count = 1` | TCP | Recovers in about 5 s |

So the default of one loop per core is the likely cause of the TCP case; two gateways on one machine made that 16 loops. The mechanism was not
established, and the default was not changed. The effect of the probe budget on the latency under packet loss was measured only in the model.

## One machine

Each run had its own 8-core virtual machine, 8 to 32 writers, and 3,000 or 4,000 requests/s for at most 5 minutes. None has a violation.
The table omits the three runs that `reinstate_primary` ended; they had no other violation.

| Commit | Runs | Replicas | Faults | Acknowledged |
| --- | --- | --- | --- | --- |
| 3e80a47, e13b3f7, e64608c | 12 | 3 to 6 | 689 | 7,940,024 |
| d89690d, seeds 931 to 934 and 936 | 5 | 3 to 6 | 409 | 4,461,205 |

On d89690d the 12 scenarios other than `single_client` pass too.

## Separate machines

d89690d with 3 replicas, 3 gateways, TLS, and 30,000 requests/s from 12,000 clients with a consumer for 230 s, beside `test/promises -cluster`.
The 10 faults: power loss on each replica, on a gateway and on all replicas, with the watermarks deleted; two partitions; a paused replica; a paused
gateway; and 10% loss with duplication and reordering for the check's clients.

- `packlog bench` passed its six checks on 6,843,567 requests, none with an unknown outcome. `test/promises` found no violation in 383,727
  acknowledged requests, 38,820 reads and 985,792 changes, also with `-outage`. A run on 3e80a47 with 9 faults passed both too.
- No stall exceeded 81 ms, except 11.2 s for the total outage of 4 s, where entry 149 has 4.8 s for 3 s. A primary existed 2 s after the restart.
  The rest may be the replay of the log; that was not verified.

## Not checked

A resumed old process of a moved replica, wrong clocks, the upgrade, the fallback from a blocked UDP path, the TypeScript client, and the sales rules
outside the check's model: customers, user data, best-available holds and deleted shows. Nothing after d89690d was run.
