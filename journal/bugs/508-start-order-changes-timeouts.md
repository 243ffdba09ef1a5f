# 508: The start order decided whether holds kept their timeout

**Found by** a model-run test of the core. All processes restarted without a reboot, the last primary 1 s after the others. A step
of the wall clocks then ended a hold early, and an outage of 250 s prolonged one.

**Cause.** Only the replica that had stamped the last op had an estimate of logged time after its restart.

**Fix.** Every replica stores its estimate at each tick, with the boot and history IDs, in unused bytes of the watermark file.

**Tests.** `TestClockStepDuringARestartWithoutThePrimaryEndsNoTimeout` and
`TestRestartedBackupsMeasureTheOutageWithoutTheLastPrimary` failed before.
Both cases pass on real processes.
