# 311: Several log writes in flight

On separate machines a backup's sync took 0.7 ms on quiet hosts and 2 to 5 ms on contended ones. With one write in
flight the disk is always busy, so a prepare waits for half a sync before its own starts.

## Design

`Log.BeginWrite` reserves a range of the segment on the replica's thread, and each write runs on a lane of its own. The
log publishes writes in order, and the replica acknowledges them in order.

Entry [040](040-wal-write-mode.md) rejected this because "a hole followed by a later write would no longer prove
corruption". That was wrong. The proof is the record's `syncedOp`, not its position, and that field is now the durable
head when the write began. Recovery and the format are unchanged. Only the tail without a witness grows from one write
to four, and the watermark covers it as before.

Two kinds of write do not overlap, and still gather all pending prepares:

- A write that extends its file. ext4 holds the inode's lock for it, so four small writes would run in turn.
- A write through the page cache. A failed writeback is reported to only one of two concurrent syncs.

## Gain

`deployed` with 16,000 clients at 20,000 requests/s on 12 CPUs, with four prepares in flight. The variants alternate
within one run; p50 in ms. A sleep of 3 ms before each write models a disk that is slow and accepts concurrent requests.

| Writes in flight | With the sleep | Without |
| --- | --- | --- |
| 1 | 7.7, 8.4, 7.8 | 1.5, 2.3, 2.3 |
| 2 | 6.4, 6.9, 7.0 | 1.6, 1.8, 1.9 |
| **4** | 5.5, 6.0, 6.0 | 1.7, 1.5, 1.8 |

## Tests

The simulator gives each write a lane, so writes reach its disk in any order and a crash can fall between them. A seed
has one to four writes in flight; 4,000 seeds had 16,250 overlapping writes. Two faults were put in to check the tests:

| Fault | Found by |
| --- | --- |
| `syncedOp` is the submitted head | `TestDurableWriteAfterAMissingOneIsNoDamage`, `TestCrashesWithWritesInRandomOrder` |
| A finished write publishes the unfinished ones | Simulator seeds 1, 2, 6 and 9 |

## Why log writes were slow on one machine

Three bare writers have a p99 of 0.65 ms. A trace of the scheduler and the block layer during 3 s of `deployed`, with
one write in flight and on a contended host, shows what else the cluster does. The causes overlap.

| Mean ms | Duration | A request was in the device | The thread waited for a CPU | A kernel worker did |
| --- | --- | --- | --- | --- |
| All 8,047 writes | 0.83 | 0.67 | 0.21 | 0.05 |
| The 218 above 2 ms | 2.56 | 1.99 | 0.83 | 0.38 |

No single request took more than 2.2 ms. But a log write is up to three in a row, for the data, the inode and the flush,
and each ends with a wake-up. The one queue was busy 76% of the time. Besides the logs it took 1,200 large writes per
second, mostly recorded changes: all three replicas write them for one consumer.
