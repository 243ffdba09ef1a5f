# 808: A replica needs 169 GiB of address space (open)

**Found.** An earlier model-run test (276).

**Cause.** Arrays never move, so each reserves the size to which its limit can be raised. No fix was attempted,
because the round's time ran out. The start fails with a message and changes nothing.

**Test.** `TestKnownBugReplicaNeedsMoreThan64GiBOfAddressSpace`. Entry 1681 has the view change at a large venue before
Linux 6.4.
