# 277: The log after a rolling restart under load

## Problem

A state transfer makes the replica's earlier log unreadable. [Entry 251](../251-catching-up-under-load.md) lowered its threshold to about
2 s of the peak load, which every restart exceeds. After a rolling restart no replica had the log from before it, whatever
`retention_bytes` said. Without an archive, a stopped consumer that needed a replay lost its offset. In
`TestRollingRestartUnderLoadKeepsTheRetainedLog` the three logs started at ops 3,613, 4,937 and 6,248.

## Options

| Option | Verdict |
| --- | --- |
| Remove the lower threshold | Every return repairs its whole gap, up to two checkpoint intervals. |
| Replay from the segments before the gap | It would cover long gaps too. But `oldest_op` could no longer describe a replica, and the clients and `status` rely on it. Not built. |
| **The lower threshold needs a peer that retains this replica's log** | Chosen. The last replica of a rolling restart repairs instead. |

A peer at its retention limit always lacks the start of a returning replica's log, so it may lack twice its lead.
`TestCheckpointReplacesALogThatThePeersHaveRecycled` fails without that allowance. The first version took the lead from the log offsets.
They count decoded bytes, eight times the stored ones in the simulator, so the allowance covered the whole log.

## What stays

A gap of two checkpoint intervals still discards the log, as in 2924e55.

By reading, the archives together stay complete: a replica that made a checkpoint has executed its ops, and a reset keeps committed
segments until they are archived. One replica's archive has a gap after each transfer, and `restore` then asks for those of the others.
