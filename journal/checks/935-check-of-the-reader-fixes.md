# 935: Check of the reader fixes and of pipelined searches

A model-run test of entries 760 to 774 and 851 on real processes found entries 930 to 934. These cases showed no wrong answer:

- A feed checker under kills, pauses, partitions and emptied disks, for 100 s each on 3 ticketing and 5 event log replicas. In the
  first run the gateway was found exited once, after `stopping` and with no error in its log. The cause is unknown.
- `tail` of 2c04144 and of this build against clusters of both, with each replica down in turn.
- `tail` beside a truncated or overwritten archived checkpoint, and after pruning or deleting the archive.
- 5,200 pairs of equal TypeScript searches, each followed by a confirm, with missing and large sections and four kills of the primary.
  On 4 overloaded cores, 59% of them got `queue_full`.

A link with low bandwidth was not tested, because the kernel lacked the queueing discipline.

| Changed test | Verdict |
| --- | --- |
| `TestChangesAreWrittenAgainAfterAFailedSync`, `TestFullDiskDelaysTheFilesButNotExecution` | As strict: a read error still gives an empty page, which fails both. |
| "a call of several requests" | As strict: only the operation of the first request differs. |

The comment of `Subscription.Close` still allowed 1 s, although entry 772 made it up to 4 s. It is corrected.
