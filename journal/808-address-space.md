# 808: A replica needs 169 GiB of address space (open)

**Found.** An earlier model-run test (276).

**Cause.** Arrays never move, so each reserves the size to which its limit can be raised. No fix was attempted. The
start fails with a message and changes nothing.

**Test.** `TestKnownBugReplicaNeedsMoreThan64GiBOfAddressSpace`. The view change at a large venue before Linux 6.4 (450)
has no test, because it needs such a kernel.
