# 933: One unreadable archived checkpoint blocked an offset

Found by a model-run test of the reader fixes. Every replica chose the same file of a shared archive and answered 503, where 2c04144
started earlier. The fix of entry 768 returned at the first read error.

A replay tries the other local and archived checkpoints again, and reports the read error only if none loads.

`TestReplayStartsBeforeAnUnreadableCheckpoint` failed before the fix. `TestUnreadableOnlyCheckpointLosesNoOffset` covers the
remaining error. The original case exits with 0.
