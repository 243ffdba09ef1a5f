# 575: Restarts consumed the retention

Found by a model-run test of consensus and storage. After 40 rolling restarts, 13 to 26 of 40 events were readable.

**Cause.** Every start begins a segment, and a segment counted with its preallocated size.

**Fix.** The maintenance cuts a segment that has ended early to its written length, once the next one is durable.

**Cost.** A short file is replaced instead of reused. Short segments of an earlier release that lie before the checkpoint keep
their size.

**Test.** `TestRestartsDoNotConsumeTheRetention` fails without the fix. On real processes all 40 events are readable. So they are with `delete_unarchived_events`.
