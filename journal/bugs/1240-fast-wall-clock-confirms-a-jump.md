# 1240: A fast wall clock made the jump of the primary's clock count

**Found by** a model-run check of [entry 510](510-clock-faults-that-shorten-timeouts.md) on real processes. The clocks of one replica jumped
forward, and 3 s later those of the primary did, by 200 s. A hold of 25 s ended early. The primary's jump alone had no effect.

**Cause.** The former primary offered its jumped estimate in the view change, and the wall clocks selected between the estimates. A wall clock
jumps with its machine's monotonic clock, so two of three were ahead.

**Fix.** The former primary removes from its estimate the part of the interval that the first estimate from a peer lacks. Until then it also
omits the interval from the time that gateways use for deadlines. That time had included the jump; one run on real processes showed no late write from it.

**Cost.** If the primary pauses and that peer's monotonic clock stands still, only the other replicas' estimates have the pause. A write that is accepted
between a long pause of the primary and its next round trip to a peer has a deadline that is earlier by the pause.

**Tests.** `TestFastWallClockOfABackupDoesNotConfirmAJump` and `TestJumpOfThePrimarysMonotonicClockProlongsNoDeadline` failed before. Side by side on real
processes, the hold ended early in 4 of 4 runs without the fix, and in 0 of 4 with it.
