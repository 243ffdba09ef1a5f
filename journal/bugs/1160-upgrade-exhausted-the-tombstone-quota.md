# 1160: An upgrade exhausted a show's tombstone quota

- **Found by:** the model-run test of entry 1163, on real processes. The fix of entry 628 caused it.
- **Symptom:** with 400 refunds of 2924e55 and a limit of 1,024 tombstones, holds got `state_full` after the upgrade. After one to
  2c04144 they succeeded.
- **Cause:** the upgrade adds a permanent tombstone per such reservation, and each reduced the quota of every show.
- **Fix:** these markers are counted, and neither the table's limit nor a quota includes them. The ceiling does.
- **Cost:** their 64 bytes each are outside the limit.
- **Test:** `TestUpgradeKeepsTheTombstoneQuota` failed before. The original case passes on real processes.
