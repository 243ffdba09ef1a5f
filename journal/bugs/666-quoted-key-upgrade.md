# 666: A quoted key applied twice across the upgrade from 2d8a5a7

Found by a model-run test of the operator's tools. A hold with the key `"cart-17-hold"` applied again after the upgrade.

**Cause.** That release hashed the quotes, and later ones remove them.

**Fix.** In a history that 2d8a5a7 began, a node first looks up the quoted form, and uses it if it is known. The lookup
needs rules version 2, which starts once all replicas are upgraded.

**Cost.** In such a history, a write with a quoted key takes one more commit, for one key window after the first such
write of each process.

**Test.** `TestQuotedKeyOfTheFirstReleaseAppliesOnce`. In a rerun on real processes the seat stayed free.
