# 1124: A keyed import ran again under rules version 1

A model-run review of [737](737-import-ignored-idempotency-key.md) found it. In a test, the retry undid a later capacity cut.

**Cause.** A cluster without key lookups cannot read the key of the completion, and the route took that for its absence.

**Fix.** The start's stored result has a `Sequence`. If that precedes a new lookup's, the call is a retry, and gets 503 with an
unknown outcome until the upgrade is complete.

**Cost.** One more lookup per keyed import. Under those rules, an interrupted import needs a new key.

**Test.** `TestKeyedImportAppliesOnceWithoutKeyLookups` failed before the fix. It was not run on real processes.
