# 1441: An unreadable log block was never repaired while a reader retried

**Found by** a model-run fault test with a disk that fails one block. The replica "repaired" op 1 every second, and could not serve
the feed from that intact op.

**Cause.** `EIO` failed the read of a whole range, and its first op was recorded as corrupt. The peers' segments ended before the bad
record, so their responses did not reach it, and the reader's next attempt reset the repair to the first op.

**Fix.** After `EIO` a read halves its range. So it returns the intact ops, and fails only at a record that is itself unreadable.

**Cost.** One more failed read per halving, only on a faulty disk.

**Test.** `TestReaderPassesTheIntactOpsBeforeAnUnreadableSector` failed before. In the original case the first request repairs the block.
