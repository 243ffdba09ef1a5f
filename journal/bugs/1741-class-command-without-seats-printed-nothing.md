# 1741: A class command without seats printed nothing

**Found by** a model-run test of the clients. `move-allocation --json` on a show without sections exited with 0 and printed nothing.

**Cause.** The command expanded to no events. So did `set-class` on a section without seats.

**Fix.** They report `section_not_found` and `seat_not_found`.

**Cost.** They now exit with 2.

**Test.** `TestClassCommandWithoutSeatsIsRejected`.
