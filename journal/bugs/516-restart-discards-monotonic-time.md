# 516: A slow wall clock revived expired holds after a restart

**Found by** a model-run test of the core. All processes were down for 30 s, and the wall clocks stepped back by 25 s.

**Cause.** The last primary discarded its monotonic clock if the wall clock showed a shorter gap, as on a cloned machine.

**Fix.** The stored estimate of [entry 508](508-start-order-changes-timeouts.md) needs no wall clock.

**Test.** The step back in `TestRestartedBackupsMeasureTheOutageWithoutTheLastPrimary`. The original case passes.
