# 6305: M6: `member remove` dropped changes that only a recording had

**Found by:** A model-run test of the members.

**Symptom.** Without an archive, a stopped consumer's offset was invalid after the voters were replaced.

**Cause.** A learner copies the log, but not the recorded changes before it, and the guard compared only logs.

**Fix.** The guard also refuses if only removed replicas serve changes before their log, or the offset of a named consumer. The recording is still not copied,
so the operator lets the consumers read those changes, and then gives them up with the flag.

**Tests:** `TestRemovalKeepsRecordedChangesAndTheOffsetsOfConsumers`.

**Cost.** Such a removal needs `--allow-missing-ops`.
