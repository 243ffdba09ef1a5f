# 615: An event without a show applied again after 30 days

A model-written review of release 2c04144 found it. [321](321-identities-outlast-their-show.md) had left this: once its shows
were deleted, a redelivery could refund or confirm seats that the reservation had taken elsewhere.

**Cause.** Its tombstone expired.

**Fix.** It has one tombstone, which never expires. Those of 2c04144 do not say whether their event named a show, so all that
exist at the upgrade stay.

**Cost.** It needs rules version 3. Each such event keeps 64 bytes for ever. With the default limit, holds get `state_full`
as 33 million of them are approached, until the operator raises the limit; the default ceiling is 268 million. An event that
names its show is freed as before.

**Evidence.** `TestIdentityWithoutAShowNeverExpires` failed before. It was not run on real processes.
