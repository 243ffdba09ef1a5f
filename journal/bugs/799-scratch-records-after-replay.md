# 799: A cursor kept the memory of a closed replay

**Found.** A model-run test of the library: a slow consumer ended a replica with SIGSEGV.

**Cause.** The last records of a replay, which may be from `ReserveScratch`, became the spare buffer of the next one.

**Fix.** `stopReplay` drops them.

**Test.** `TestCursorKeepsNoRecordsOfAClosedReplay`. The rerun passes.
