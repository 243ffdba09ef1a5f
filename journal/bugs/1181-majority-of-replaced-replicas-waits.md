# 1181: A majority of an event log waited for ops that it did not need

**Found by** a model-run check of entry 1140, whose fix caused it. Of five replicas one lagged, two were replaced, and the other
two died. No append succeeded in 15 s, both with a complete archive and with `delete_unarchived_events`.

**Cause.** A log that begins at a transferred checkpoint counted as one that may lack unarchived ops, until it recycled a segment.

**Fix.** A replica that installs the checkpoint of a peer with a recycled log records that, and its own log counts as recycled.
A peer that copies it skips only what it could have skipped at that source. A log also counts as recycled if its archive holds the
ops up to the checkpoint that a peer would get. Counting every log with `delete_unarchived_events` was rejected: a copy of a
damaged log would drop events within the retention, as in entry 1140.

**Cost.** One small file per state transfer.

**Not covered.** A log that 2c04144 has shortened counts only once it recycles a segment, or if its own archive has the earlier ops.

**Tests.** `TestMajorityOfReplacedEventLogReplicasResumes` and `TestEventLogMajorityPassesACorruptRecordThatIsArchived` failed
before. `log_recycled_prefix_test.go` has the cases that must not count. On real processes both cases resume in 0.4 s.
