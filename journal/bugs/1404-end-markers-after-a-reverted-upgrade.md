# 1404: `restore` refused a complete archive after a reverted upgrade

**Found by** a model-run test of upgrades. Each replica ran the new build once, and 2c04144 again afterwards. `verify` and `restore`
then said that the history continues in another directory.

**Cause.** 2c04144 does not update end markers, so all three still said that their replica had left while the others served.

**Fix.** That statement does not count if a file of an earlier release exceeds all markers.

**Test.** `TestFilesOfARevertedReplicaOverrideItsContinuedMarker` fails without the fix.
