# 6046: With one replica down, one fast wall clock hid an outage

Found by a model-run test of the core.

**Effect.** One of two running replicas had a wall clock 10 minutes ahead, and all machines rebooted for 12 s. Holds were suspended instead of
expiring, and a real outage of 12 minutes counted as 2.

**Cause.** Each prepare logs the upper bound of the majority's clocks, which with a bare majority is the fastest one. After the reboot that lead was
subtracted from the time of two other clocks.

**Fix.** The prepare says that some clock had no lead. The earliest clock of all voters then gives a second lower bound of the outage. Logging a lead
of 0 was rejected: it ends holds early if the absent replica's clock is fast too. The first attempt subtracted the distance to the *latest* clock from
the lead, and a model-run test of the fix ended a hold early with clocks at +0, +100 and +200 s.

**Tests.** `TestFastClockOfABareMajorityHidesNoOutage`.

**Cost.** One flag of the prepare, from rules version 5 on. It does not help a forced quorum or a restore, where a voter is absent.
