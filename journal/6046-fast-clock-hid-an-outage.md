# 6046: With one replica down, one fast wall clock hid an outage

Found by a model-run test of the core.

**Effect.** One of two running replicas had a wall clock 10 minutes ahead, and all machines rebooted for 12 s. Holds were suspended instead of
expiring, and a real outage of 12 minutes would have counted as 2.

**Cause.** Each prepare logs the upper bound of the majority's clocks, which with a bare majority is the fastest one. After the reboot that lead was
subtracted from the time of two other clocks.

**Fix.** The prepare says that the lead is only a minority's. It is then subtracted only as far as no single clock still explains it, and only if the
majority can have it. Logging a lead of 0 was rejected: it ends holds early if the absent replica's clock is fast too.

**Tests.** `TestFastClockOfABareMajorityHidesNoOutage`.

**Cost.** One flag of the prepare, from rules version 5 on. A lead that is corrected during the reboot, and is below the outage plus a minute, still
prolongs holds by that much: it looks like a shorter outage.
