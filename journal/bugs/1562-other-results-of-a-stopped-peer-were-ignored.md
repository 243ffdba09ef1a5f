# 1562: Ticketing ignored the other results of a stopped peer

**Found.** A model-run review. It showed in a unit test only: a backup reported other results and stopped, the second backup was late,
and the primary accepted its own results after 100 ms.

**Cause.** `isMajorityLate` looked only at live peers.

**Fix.** The mismatch of a stopped peer disables the timeout until a majority has this replica's results for that op.

**Cost.** In that state the primary waits for the execution of a late backup.

**Test.** `TestOtherDigestOfAStoppedPeerCountsUntilAMajorityAgrees`.
