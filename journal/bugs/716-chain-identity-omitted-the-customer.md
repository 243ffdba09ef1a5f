# 716: A purchase for another customer got `already_applied`

- **Found by:** the model-run promise check of entry 715.
- **Symptom:** a chain of a hold and a confirm reused its operation ID with another customer or other user data, and was reported as applied.
- **Cause:** entry 606 answers before the hold runs, and its hash of the chain omitted those fields.
- **Fix:** the hash covers the customer and the user data of holds and transfers, and the value and user data of administrative events.
- **Cost:** up to 48 more hashed bytes per such event. No release has stored the earlier hash.
- **Test:** `TestOperationIDCoversTheCustomersAndValuesOfItsChain`; its five cases failed without the fix. The first case passes.

A model-run review, independent of e66d93d, found its edits of the two models as strict as before. Each still predicts exactly one status,
and only adds compared fields, so some `already_applied` become conflicts and none the other way. The edit of `test/promises` had no effect,
because that workload sets no customer or user data. Both copied the product's list of fields, and so missed entry 718.
