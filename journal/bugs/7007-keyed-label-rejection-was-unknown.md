# 7007: The final rejection of a label had an unknown outcome in Python and Java

Found by a model-run test of the clients.

**Effect.** After a lost attempt, a keyed write with an absent label raised `OutcomeUnknownError`, although the manual calls that rejection final.

**Cause.** Only a rejected result took the branch for keys. A label's rejection is an error body, which a node of 0.5 does not record under the key (6401).

**Fix.** A node that has recorded it adds `"final": true`, and the clients then raise the rejection. Without the field they keep the unknown outcome.

**Tests.** Two cases of `TestOutcomeOfRepeatedAttempts`, and `TestKeyedRejectionOfALabelIsFinal`.
