# 7408: Beside a sold seat, a second whole release freed nothing

Found by a model-run test of ticketing. [6433](6433-second-whole-release.md) lists the options that were rejected before.

**Effect.** The second `release_reservation` got `operation_id_required`, and with an ID it was a cancellation, which a sold seat rejects.

**Cause.** One field both identified a whole release and made it a cancellation. Neither answer can change: without a new field, the second release equals the redelivery of the
first, and with an ID it equals a cancellation.

**Fix.** From rules version 5, a whole release without an operation ID applies once per `attempt`, the field with which a hold already says "again, on purpose". Earlier rules
ignore it, so their record stands for every attempt. The rejection's message names it, and all four clients, the HTTP API and `packlog release` take it.

**Tests.** `TestSecondWholeReleaseBesideASaleAppliesOncePerAttempt`, `TestWholeReleaseOfRulesVersion4StandsForAnyAttempt`.

**Cost.** None. A node of 0.5 refuses the field over HTTP.
