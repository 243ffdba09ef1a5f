# A majority of an event log waits for ops that it does not need (open)

Found by a model-run check of entry 1140, whose fix caused it. Of five replicas one lagged, two were replaced, and the other
two died. No append succeeded in 15 s, both with a complete archive and with `delete_unarchived_events`.

Cause: A log that begins at a transferred checkpoint counts as one that may lack unarchived ops, until it recycles a segment.

Test: `TestKnownBugMajorityOfReplacedEventLogReplicasWaits`.

## Why it stays open

2c04144 resumes in 0.6 s, but entry 1140's loss was worse. A partial fix passed its unit test, but time ran out before its
check, so it is not included. That fix is left to try: a replica could report that its earlier ops are
archived or may be deleted.
