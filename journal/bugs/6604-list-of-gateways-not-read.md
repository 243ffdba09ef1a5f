# H7: a client whose preferred gateway was removed learned no others

**Found by** a model-run test of the HTTP clients.

**Symptom.** Half of the Python and Java clients were stranded by the second of two replacements.

**Cause.** They read the list only from the preferred node, which stayed preferred.

**Fix.** After a failed read, the next one comes after 1 s and uses the current node. A node that the list omits is not preferred.

**Test.** `test_learns_gateways_after_the_preferred_one_is_removed`, `DiscoveryTest`.

**Cost.** During an outage, one more attempt per second and client.
