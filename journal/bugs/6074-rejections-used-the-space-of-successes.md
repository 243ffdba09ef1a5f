# 6074: Rejected extensions used the key space of successes (N-imports-2)

Found by a model-run test of ticketing's fixes.

**Effect.** 24,000 keyed extensions of a sold order made a keyed hold get 503.

**Cause.** 6432 inferred the effect of a cancellation from the status `already_confirmed`, which other operations have too.

**Fix.** The machine records whether the request has ended a reservation that way.

**Tests.** `TestRejectedExtensionOfASaleIsNoSuccessForItsKey`.

**Cost.** None.
