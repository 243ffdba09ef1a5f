# A late exchange passed a cancellation (T2)

**Found by** a model-run test of the ticketing rules.

**Symptom.** A cancellation in show 2 succeeded. A delayed exchange from show 1 then sold a seat there.

**Cause.** A hold after a refund in its chain skipped every check of ended holds. The manual exempts an exchange only from ended sales. The
reference model and the model of `test/promises` had copied the exemption from the code.

**Fix.** Rules version 5 removes the exemption, in both models too. Checking only the cancellation first would have kept a rule that the manual
does not have, and an exchange could still have revived a hold whose payment was voided.

**Tests.** `TestCancellationStopsALateExchange`, `TestExchangeNeedsAnAttemptForAnEndedHold`.

**Cost.** An exchange to seats or a line whose hold ended in the last hour needs a new `attempt`, as the manual says.
