# 584: A state transfer kept a failing source

Found by a model-run test of consensus and storage. A backup made 6,760 failed attempts at one peer, although the primary had the
checkpoint.

**Cause.** The selection had no memory of failures, and the source ignored I/O errors.

**Fix.** The peer with fewer failed attempts wins. The source reports an unreadable chunk in `status` and writes it again.

**Cost.** None.

**Test.** `TestStateTransferLeavesASourceThatCannotRead` fails without the fix. On real processes the backup caught up in 1.0 s
beside `EIO`, and in 2.2 s beside stalled reads.
