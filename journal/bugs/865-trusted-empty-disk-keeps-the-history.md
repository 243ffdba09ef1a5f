# 865: A trusted empty disk kept the history after a lost majority

**Found by** a model-run check of [entry 502](502-history-after-a-lost-majority.md). Two disks were lost, and one of them was
trusted before the lagging survivor started. The history ID stayed, and a saved offset skipped 8 of 20 new events without an error.

**Cause.** The trust was effective before any peer had replied. Without replies the history looked unused, so no disk counted as lost.

**Fix.** Trust verifies a disk that replaces an earlier one only after a peer with a log, or with a once verified disk, has replied.
`recover` refuses an empty replica that reaches no peer with data.

**Tests.** `TestTrustedEmptyDiskWaitsForTheReplyOfASurvivor` and `TestTrustInAnEmptyDiskNeedsASurvivorAndReportsTheNewHistory`
failed before. In the original case the early trust is now refused, and trust in the survivor begins a successor.
