# Pack fan-out

The machines are those of [docs/guide/performance.md](../docs/guide/performance.md#method). The load is `on_sale` at 400,000 requests/s, which logs 120 MB/s after compression.

## Problem

A connection between these machines carries 50 to 130 MB/s. With star replication every backup needs the whole 120 MB/s from the primary.

| Design, 3 replicas, one run each | Acknowledged/s | p50 | Primary's egress |
| --- | --- | --- | --- |
| Star, BBR, 24 gateways | 329,000 | 1,630 ms | not sampled |
| Star, 48 gateways | 367,000 | 1,850 ms | 190 MB/s in the first seconds, with one backup at 120 and one at 75 |
| Fan-out, 48 gateways | 400,000 | 16 to 24 ms | 31 MB/s; 32 to 35 with 6 replicas |

Fan-out is the default between machines. It moves the bytes to the gateways, each of which sends its share to every replica.

## The collapse into repair

The first version fell back to whole-prepare repair whenever something was late. At 400,000 requests/s backups repaired 45 to 850 prepares without any fault, and 17% of the prepares
requested a copy. At 1,000,000 one backup logged 441 ops in 4 s against the primary's 5,078, and the run did not finish. Three feedback loops each turned delay into more traffic:

| Loop | Change |
| --- | --- |
| Repair requested everything up to the latest peer's head. Under load some peer is always ahead, so a repair never ended, and each byte arrived twice. | `ExpectPrepare`: repair stops before the first live prepare, or the first outline in assembly, until the stream is silent for 100 ms. |
| A copy that was 3 ms late was requested from the primary. When a backup's ingress is the bottleneck, all copies are late. | A link is ordered, so a copy is *expected* while its gateway still delivers earlier ones. Requests for expected copies are limited to 1/16 of the copies received. A copy from a link that is closed, silent for 30 ms or past that sequence is requested without limit. |
| An outline expired after 60 ms, which wasted its copies and started repair. | It expires after 90 ms only if a missing copy is not expected, and otherwise after 900 ms. |

The three went in together and were not measured apart. Afterwards, at 400,000 requests/s, backups usually repaired nothing (up to about 300 prepares in a short run; [entry 008](checks/008-faults-on-separate-machines.md) has a starved backup), and 0.1 to 4% of the prepares
requested a copy. A ramp held 1,000,000 requests/s for its 4 s step, and 978,000 were acknowledged when 1,200,000 were offered.

The credit keeps one slow gateway from delaying everybody: its late copies are fetched from the primary as long as they are under 1/16 of all copies.

Reading the cache showed a leak too. A copy that arrives after its outline stays at the head of the eviction order, and the IDs of all later copies accumulated behind it, 16 bytes each,
as long as the bytes stayed under the limit. The length of the order is now bounded.

## A backup that is far behind

A replaced replica needed 40 s for a checkpoint that takes 3 s. By mistake it ran a newer build whose status frame the gateways rejected, so it got no copies. The primary then put whole packs
into its outlines, and they filled the link that also carried the chunks. Star replication has the same weakness. Those prepares were useless, since a replica buffers only 128 MiB beyond a gap.

| Step | Empty replica at 400,000 requests/s |
| --- | --- |
| No live prepares for a backup that is far behind | Checkpoint in 3 s. The log then took 27 s, at 140 MB/s against a load of 120. |
| No copies either (`LaggingMask`), and a threshold of 128 MiB | Checkpoint in 4 s. Repair then ran at 120 MB/s and gained nothing in 25 s. |
| Four repair links to each peer | Checkpoint in 2 s, and caught up after 18 s in all, at about 165 MB/s. |

The second step was a wrong guess: the replica's ingress was not the limit. Plain TCP from its two peers ran at 48 and 72 MiB/s with one connection each, and at 95 and 143 with four; the disks read 690 MB/s or more.
The mask stays, because the copies are evicted unused, but no run shows a gain from it alone. Each row is one run.

The first version of the rule could skip every backup, when a stale heartbeat made a current one look old. The simulator noticed a prepare that nobody had been sent (seeds 381 and 455).
The mask is now empty whenever every majority would include a lagging backup.

Catching up still needs more bandwidth from the peers together than the load takes. Logging live prepares beyond a gap would remove that condition; it needs a log with holes and was not built.

## Results sent by the backups

Commit 7367d6d, removed in c7e69bb. Replica `gateway ID mod replica count` answers each pack. The variants alternated every 3 s inside one run; cells are the medians of six seconds, p50 / p99 in ms.

| Who answers | 3 replicas, UDP, 24 gateways | 6 replicas, UDP, 24 gateways | 3 replicas, TCP, 48 gateways |
| --- | --- | --- | --- |
| The primary | 14.1 / 33.7 | 18.0 / 43.1 | 30.3 / 64.4 |
| All replicas | 13.2 / 31.2 | 17.2 / 41.6 | |
| Backups only | | 17.9 / 46.1, against 16.9 / 43.4 with the same pacing | |
| Backups only, committing early | 11.9 / 31.6 | not possible | 23.7 / 59.0 |

Sharing gains 4 to 7%, less than the spread between seconds. With 1,050,000 requests/s offered the run stayed at about 790,000 while it alternated with the primary. Results are a quarter of the bytes that the primary receives,
so its egress was never the limit. Against that, a slow or dead backup would delay its gateways' replies unless the primary kept every result for a fallback. It wins nowhere clearly and was removed.

*Committing early* lets a backup of three replicas commit once it has synced an op and the primary reports the same. That saves a hop and 16 to 22% of the median, but it is unsafe with the
[old-disk rule](002-old-disk-rule.md). The primary reports op X as synced and loses its disk. It recovers from both backups, which do not have X yet. A delayed prepare and the delayed report then reach one backup,
which answers X, while the other two start a view without it. The ordinary protocol is safe here because only the primary, which is gone, can commit. This variant was measured and never committed.
