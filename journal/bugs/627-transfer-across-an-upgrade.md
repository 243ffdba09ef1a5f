# 627: A transfer of 2924e55 applied again after the upgrade

A model-run test of upgrades and recovery found it. The ticket had returned, and `packlog transfer --reservation` was
redelivered.

**Cause.** The command derives an operation ID, which rules version 1 did not record, and any ID turned off the check of
transfer tombstones.

**Fix.** The cluster recognizes the derived ID, and keeps that check for it. This also covers the command of 2c04144.

**Cost.** It needs rules version 3.

**Evidence.** `TestDerivedIDDoesNotRepeatATransferOfRulesVersion1` failed before. On an upgraded cluster the seat now stays
with its owner.
