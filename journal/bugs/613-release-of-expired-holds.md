# 613: `release --expired` freed a live hold

A model-run test of the request path found it. A seat was held again while the command ran.

**Cause.** The command read the expired seats, and then sent a plain release.

**Fix.** Flag 128 makes `release_reservation` select the expired holds itself. An unused field was no option: earlier rules
ignore it, and would release every hold.

**Cost.** Until rules version 3 starts, the command fails and says to name the seats.

**Evidence.** `TestReleaseOfExpiredHoldsFreesNoLiveHold` failed before. On three replicas with a delayed link, 0 of 30 holds
were freed.
