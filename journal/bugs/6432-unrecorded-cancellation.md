# A cancellation that was not applied ended its reservation (N-rules-3)

**Found by** a model-run test of the fixes of ticketing and HTTP.

**Symptom.** With `rejected_key_bytes` full, a keyed cancellation beside a sold seat got 503 `not_applied`, and the next hold `reservation_ended`.

**Cause.** [6407](6407-cancellation-beside-a-sale.md) gave a rejection an effect, but the table of keys assumes that a request without a success has none.

**Fix.** From rules version 5, `already_confirmed` counts as a success there. That space is checked before the execution.

**Test.** `TestRejectedCancellationCountsAsASuccessForItsKey`.

**Cost.** A result does not name its operation, so the keys of other requests with that status also use the space of successes.
