# 802: One panicking event stops every replica (open)

**Found.** A model-run trial of the library (475).

**Cause.** Every replica executes the event, and nothing undoes a request's writes.

**Test.** `TestKnownBugPanicOfAnEventIsNotConfinedToItsRequest`.

## Why it stays open

Entry 7600 has the attempt that is proposed below. The store keeps old values only during a snapshot. `WriteGuard` permits writes that it never sees,
and a pointer from `Mutate` stays valid for later requests of the prepare, so an undo per request would break both
contracts. A panic may also be local to one replica. The replica therefore still stops, and a corrected build continues
at that op.

A fix is left to try: reload the checkpoint and replay without that request, which undoes its writes and derived state. The
decision to skip it must be a committed op, on which a majority has reported the same panic. Otherwise a corrected build
would replay the request to an effect that its client was denied. It also needs a reply status that released clients lack,
and it ends the documented behavior that a corrected build applies the event.
