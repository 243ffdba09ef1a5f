# 601: A payment was confirmed for no seat

A model-run test of the ticket rules found it. A reservation with sold seats had an expired hold in a show that was then
deleted. The confirmation of that second payment got `repeated`.

**Cause.** A detached ticket had no retention time of its own.

**Fix.** It stays for an hour after the expiry time of its hold. The time of the deletion is unsuitable: tickets are detached
lazily, and the buyer relies on the original time.

**Cost.** It needs rules version 3. A detached ticket stays for up to 7 days and an hour.

**Evidence.** `TestHoldOfADeletedShowHasTheWholeRetentionTime` failed before. On three replicas the case now gets
`hold_expired`.
