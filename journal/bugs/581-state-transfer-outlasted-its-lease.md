# 581: A state transfer outlasted its lease

Found by a model-run test of consensus and storage. A backup with 919 MiB of mostly unchanged state abandoned a transfer every 13
s.

**Cause.** It sent nothing while it verified its own chunks, so the lease ended after 6 s.

**Fix.** It renews the lease every second with an empty chunk request. A source whose log is over its disk limit ignores those.

**Cost.** A stalled receiver pins the log of its source up to that limit.

**Test.** `TestStateTransferOutlastsSlowLocalReads` fails without the fix. On real processes it caught up in 23 s, with no
abandoned attempt.
