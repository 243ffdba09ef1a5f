# 802: One panicking event stops every replica (open)

**Found.** A model-run trial of the library (475).

**Cause.** Every replica executes the event, and nothing undoes a request's writes.

**Not attempted.** The store keeps old values only during a snapshot. `WriteGuard` permits writes that it never sees,
and a pointer from `Mutate` stays valid for later requests of the prepare, so an undo per request would break both
contracts. A panic may also be local to one replica. The replica therefore still stops, and a corrected build continues
at that op.

**Test.** `TestKnownBugPanicOfAnEventIsNotConfinedToItsRequest`.
