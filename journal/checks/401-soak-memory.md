# 401: A snapshot within 2 GiB

The replica that served the soak's snapshot reached 2,602 MiB. Samples of its `smaps`, in MiB:

| | Before, with a backlog | Replay without replies, 22 s | Also `replicaGCPercent`, 300 s |
| --- | --- | --- | --- |
| State and checkpoint buffers | 1,190 | 900 | 890 |
| The replay's state | 594 | 358 | about 370 |
| Go heap | 816 | 668 | 724 |
| Peak RSS | 2,602 | 1,926 | 1,980 |

The first row fell because the run no longer had a backlog ([400](400-soak.md)), which fills the reply cache and the undo log.

## Options

| Option | Verdict |
| --- | --- |
| **Omit the cached replies from a replay** | Chosen. [113](../113-replay-memory.md) kept the sessions because they decide which requests apply. Only their records of 64 bytes do. The replies take 320 bytes per session and 2,112 per segment: 110 MiB here, and about 240 after a backlog. |
| **Collect at 50% of the live heap, with twice the ballast** | Chosen. The live heap is mostly the feed's pages and the buffer pool, and the default percentage doubles them. By calculation it saves half of the live heap, about 100 MiB. It was not measured alone: the short run ended before its heaps had reached their goals. An explicit `GOGC` keeps the old behavior. |
| Checkpoint for each snapshot, and load only the application's arrays | Not built. It saves the replay's CPU time and 24 MiB more, but lets a consumer cause checkpoints, and a resumed snapshot still needs the replay. |
| A smaller page cache in the feed | Not built. Its 64 MiB cover a disk stall of only 0.9 s. |

A replay also loads one chunk at a time now. In the first column's run, six threads took its page faults at once, all
replicas paused for 22 to 55 ms, and the view changed. That change was not timed alone.

## What remains

A second full run reached 2,028 MiB, so the margin is only 20 to 68 MiB. The memory of the reply cache and of the undo log is never returned, so a snapshot after a long
overload with 250,000 sessions would still exceed 2 GiB, by an estimated 250 MiB.
