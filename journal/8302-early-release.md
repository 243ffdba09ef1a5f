# 8302: An abandoned hold applied after the release of its seats

Found by a model-run reading of the manual ([7406](7406-late-redeliveries.md)). [7017](7017-check-of-the-arguments.md) named the fix.

**Effect.** An HTTP caller without a fence gave up a hold and released its seats. The release got `reservation_not_found`, and the delayed hold then took them.

**Cause.** A release that found nothing left no record.

**Fix.** From rules version 5, a release that gets `reservation_not_found` or `not_owner` ends the holds of its seats, if its reservation has none of them and its chain
no hold. A release of more seats than the reservation has leaves no record, since the corrected one would then need an operation ID. The record is admitted like a hold, so the
reserve of `ended_holds` protects the other credentials.

**Tests.** `early_releases_test.go`, `TestCredentialThatFillsTheEndedHoldsWithRejectionsStopsNoOther`, `TestAbandonedHoldDoesNotApplyAfterTheReleaseOfItsSeat`,
which replaces a test that expected the late hold, and both models. `TestRejectedCallLeavesNoRecord` counts the records after an extension instead of a release.

**Cost.** A caller that releases seats after a rejected hold needs a new `attempt` to try them again. Such a release takes a record, or gets `state_full`.

## What remains

A release of seats names neither an `attempt` nor an order line, and a whole release without an operation ID names nothing. Ending all holds after those would refuse the first
hold of each caller that empties an order before it fills it; a cancellation says so explicitly. The expected-to-fail test now uses the whole release, and the argument
of 7406 for arbitrary writes applies to it.
