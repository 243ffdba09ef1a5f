# 608: A retry was rejected after `set_hold_limit`

Model-run tests of the ticket rules and of recorded requests found it. The retry of a hold in place got `invalid_timeout` or
`reservation_conflict`. A review added the same for an extension.

**Cause.** The current limit was checked first, and it determined the default timeout.

**Fix.** The retry is recognized first, and a ticket records that it had the default timeout. Letting timeout 0 match any
hold would accept a shorter one. An extension that postpones nothing is `repeated`; a later one needs an operation ID.

**Cost.** It needs rules version 3. A hold from before the upgrade lacks the bit, and is compared as before.

**Evidence.** `TestHoldRetryIsRepeatedAfterAChangeOfTheHoldLimit` and `TestExtensionRetryIsRepeatedAfterALowerHoldLimit`
failed before. On three replicas, both cases of holds now get `repeated`.
