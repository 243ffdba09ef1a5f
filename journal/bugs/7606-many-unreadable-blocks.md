# 7606: Many unreadable blocks prevent the start (K32, open)

**Found by** a model-run review of the code. Entry 585 has the cause.

**Attempt.** `tryReadRange` lost its limit of 16 blocks, so only the repeated reads of `confirmBadBlocks` told damage from a fault that passes. The start then
succeeded, and `TestTransientReadErrorVoidsNoOp` still passed. A further run made 17 or 40 adjacent blocks of a log of 100 ops fail during one start only:

| | That start | The next start, without the fault |
| --- | --- | --- |
| With the limit | Fails with `EIO` | All 100 ops |
| Without it | The log ends at op 46 | The log ends at op 46; 51 or 48 later ops are salvaged, and the rest is not recovered |

**Why it was dropped.** An extent of storage that a majority shares can fail for a while, and the attempt turns that outage into a loss.

**Left to try.** Keep the file unchanged and the replica without a vote until its peers have supplied those ops. That needs a log that is open
while one of its files is not.

**Test.** `TestKnownBugManyUnreadableBlocksOfAFilePreventTheStart`.
