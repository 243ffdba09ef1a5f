# 302: What remains between machines

Machines and notation are those of [300](300-one-uplink.md). **The target is missed:** a p50 and a p99 within 8 and 10 ms of the null
server's. 1,000,000 requests/s failed on the machines of this entry, and held on the last set. [304](checks/304-runs-on-separate-machines.md) has the final runs.

## Profile

Timers in the replicas and the uplinks split a request's time. Cells are means in ms.

| Part | Quiet replicas | Hosts take 0.5 to 1.4 of a backup's 8 cores |
| --- | --- | --- |
| Client to gateway and back | 3.4 | 3.2 |
| Wait for a pack | 2.0 | 2.8 |
| Gateway to primary and back | 3.9 | 5.3 |
| Wait for a prepare | 0.6 | 0.6 |
| Prepare to commit | 3.8 | 7.2 to 9.6 |
| of which the round trip between replicas | 2.6 to 3.1 | 4.1 to 5.5 |
| of which a backup's wait for its copies | 0.0 to 0.2 | 0.1 to 0.6 |
| of which one sync | 0.7 to 1.4 | 2.4 to 5.0 |

The guess that a backup waits for the slowest of a prepare's packs was wrong. The 7 to 9 ms were slow syncs on contended hosts, half a
sync of waiting for the write in flight, and the network. The primary's process uses about 1.1 cores. All traffic of a machine passes two tunnel
threads, which are 80% and 50% busy on the primary; consensus messages have their own connections, but share those threads.

| Packets/s | In | Out | Bare acknowledgements among those out, by subtraction |
| --- | --- | --- | --- |
| Primary | 12,300 | 12,900 | about 2,300 |
| Backup | 9,500 | 8,300 | about 6,500 |

## Roofline

An idle round trip is 1.6 to 3 ms, and the null server's median of 3.1 to 3.4 is one loaded round trip. Two more, a sync of 0.8 and
half of the 4 ms between packs make 9 to 10 ms above the null server. The measured median is about 11 above it. The p99 adds
the tails of three paths, each of which is 8 to 13 ms alone.

## Attempts on the latency

Variants alternated every 3 s inside one run. Differences below 1.5 ms are within the noise.

| Attempt | Before | After | Kept |
| --- | --- | --- | --- |
| The gateway counts the backups' acknowledgements | 21.2 / 41.6 | 21.3 / 42.8 | No |
| Fewer bare acknowledgements: `TCP_QUICKACK` off before each read, 300 to 1,300 packets/s fewer | 21.2 / 41.6, 14.2 / 29.2, 15.4 / 31.6 | 19.9 / 38.4, 13.6 / 28.2, 13.9 / 30.5 | No. All three lean its way, each within the noise, and its effect under loss is unknown. It is the next thing to try. |
| The kernel's own minimum retransmission timeout, 2,400 acknowledgements/s fewer (separate runs) | 15.0 / 28.7 | 14.2 / 28.8 | No: a loss then costs 200 ms ([208](208-packet-loss-between-nodes.md)) |
| 8 prepares in flight instead of 2 | 14.2 / 29.2 | 13.6 / 28.8 | Left to the runs on one machine |
| 4 prepares in flight | 14.6 / 31.5 | 15.4 / 31.6 | The same |
| 1 prepare per 2.5 ms | 19.6 / 38.1 | 23.7 / 43.5 | No |
| The replicas poll without sleeping | 20.2 / 36.6, 15.0 / 28.7, 14.2 / 28.8 | 20.6 / 38.4, 15.6 / 30.8, 13.8 / 28.2 | No |
| Gateways coalesce input for 600 µs | 19.6 / 38.1 | 20.3 / 37.6 | No |

In the first attempt the primary sent each result after its own sync, and each backup told the gateway when it had synced a pack. That
removes a crossing, but adds 2,400 packets/s out of each backup, and the gateway then waits for the later of two loaded paths. The
prototype had the traffic and none of the checks of views and generations. It gained nothing, so it was neither model-checked nor committed.
Its pack interval was 0.8 ms longer, because the wait for the backup counted as link time; that hides at most 0.4 ms.

## The highest rate

850,000 requests/s had a p99 of 44 to 58. Of 1,000,000 offered, 963,000 were acknowledged, where 2924e55 had 947,000 on other
machines. Prepare to commit then took 53 ms, the wait for execution 1.7, and the primary was half idle. A backup receives 290 MB/s at
that rate; one of the two fell behind and fetched a checkpoint. The limit is the ingress of a backup.

| Attempt | Result |
| --- | --- |
| One uplink, and so packs four times as large | The packet rate into a replica falls to 8,000/s at this load. The rate rises by 2%, so bytes limit it. |
| The uncapped pack interval ([301](301-pack-interval.md)), alternating with the old one | Both stayed at 0.95 to 1.0 million; packs are full. |
| Entropy coding, tried on recorded packs | Huffman saves 7%, deflate 12%, and omitting zero bytes 1%. 144 of a request's bytes are random user data. Not built: every replica would decode each byte, and the result would still be at the limit. |
