# 7505: A ring of one-way links changed the view without a pause (K8)

Found by a model-run test of recovery ([5110](../checks/5110-check-of-recoveries-and-histories.md)).

**Cause.** Each replica hears one peer. It enters that peer's view, finds its primary silent, and so has two votes for the next at once.

**Fix.** After 12 views without a normal status, each further one lasts a tick longer, up to 10. No view can work in such a ring, so the views still ascend until it heals.
They commit nothing, and so evict no view start.

**Test.** `TestRingOfOneWayLinksChangesViewsAtALimitedRate`.

**Cost.** Up to 100 ms per skipped view after such a series.
