# 868: `recover` began a new history without saying so

**Found by** a model-run check of [entry 502](502-history-after-a-lost-majority.md). With one empty disk and one absent machine, the
command did not say that the offsets end and that a new backup is needed.

**Cause.** It looked for a waiting reason that a replica has only after replies from all peers.

**Fix.** The status has `has_lost_log`, and the command counts those replicas together with the unreachable ones. The message is
conditional, because an absent replica may return before the history begins.

**Test.** `TestTrustInAnEmptyDiskNeedsASurvivorAndReportsTheNewHistory` failed before. The ten original cases pass.
