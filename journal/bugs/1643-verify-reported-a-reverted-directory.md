# 1643: `verify` reported an intact directory after a revert

**Found by** a model-run test of entry 1506. After a revert to 2c04144, `verify` called a retained checkpoint missing.

**Cause.** That release leaves the marker of a checkpoint that it releases.

**Fix.** `verify` ignores markers before the log, and all markers if an earlier release wrote `segment-range` last. A start then renames those without
a checkpoint to `base-released-OP`, which is a lost base but no damage.

**Cost.** `verify` misses a deletion that precedes the second upgrade. A disk that is too full for the rename loses the marker.

**Test.** `TestBaseReleasedAfterARevertIsNoDamage` failed before.
