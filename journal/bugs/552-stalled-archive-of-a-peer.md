# 552: A peer's stalled archive hid the intact ones

**Found by** a model-run test of the change feed. `tail` printed none of 200,000 events.

**Cause.** One stalled directory failed the whole listing.

**Fix.** The listing keeps the other directories. Only an op that they lack gets the temporary error.

**Cost.** None.

**Test.** `TestStalledArchiveOfAPeerHidesOnlyItsOwnOps` failed in a build with the backup and archive fixes disabled.
The case passes on real processes.
