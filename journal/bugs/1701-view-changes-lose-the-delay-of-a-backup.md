# 1701: Each view change can lose the message delay of a backup

**Found by** a model-run test of `test/promises` on a starved machine. Once, logged time was 1.0 to 1.2 s behind real time.

**Cause.** `Clock.StartView` lets the wall clocks select between the estimates. A peer's wall clock and its estimate are both too low by the delay of
its message. So with a bare majority, the new primary takes the delayed estimate of a backup instead of its own exact one. The losses add up,
and the slew returns only 0.5 ms per second. In the test cluster, 12 view changes with a delay of 130 ms lose 1.55 s, although no message from a primary
is delayed. That the starved run had this cause is not proven.

**Fix.** A peer's estimate is a range of one round trip. The new primary departs from its own estimate only as far as that range demands.

**Test.** `TestDelayOfABackupProlongsNoTimeoutAtAViewChange` lost 1.55 s before, and stays within 50 ms now.
