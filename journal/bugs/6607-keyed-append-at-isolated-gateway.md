# N-clients-2: `AppendWithKey` stopped at the first refusal

**Found by** a model-run test of the clients and the library.

**Symptom.** Every call failed with `ErrAccessDenied` at an isolated first address.

**Cause.** Each status below 500 but 429 was final.

**Fix.** The rule of 6605.

**Test.** `TestKeyedAppendFailsAtARefusalOnlyAfterARoundOfNodes`.

**Cost.** None.
