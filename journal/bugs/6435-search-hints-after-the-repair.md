# The repair of blocked seats kept stale search hints (N-rules-6)

**Found by** a model-run test of the fixes of ticketing and HTTP.

**Symptom.** After the upgrade, best available took seat 1092 instead of the exact fit at 98.

**Cause.** `repairBlockedSeats` changed taken bits without resetting the hints. The other caller of `markBlockedSlots` resets them.

**Fix.** It resets the section's hints.

**Test.** `TestRepairOfBlockedSeatsResetsTheSearchHints`. Its first version passed without the fix, because a hold beside the span reset the hint.

**Cost.** One longer search per such section.
