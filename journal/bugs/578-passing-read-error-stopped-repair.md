# 578: A passing read error stopped a majority

Found by a model-run test of consensus and storage. After 2 s of `EIO` on the primary's log, nothing committed until it was
restarted.

**Cause.** Any read error hid every op up to it from repair, for good.

**Fix.** An I/O error is retried for 6 s. The mark for a damaged op is separate from that of a log reset, and expires after 6 s.
`status` names the error.

**Cost.** A peer waits 6 s before it gives up an unreadable op.

**Test.** `TestRepairResumesAfterATransientReadError` fails without the fix. On real processes the majority serves.
