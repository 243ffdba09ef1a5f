# A restore reset a credential's count of held seats (N-operator-10)

**Found by** a model-run test of the operator's tools.

**Symptom.** After a restore, a credential with `--max-held-seats 2` held 4 seats.

**Cause.** The count belonged to the credential's ID, which a new registry assigns anew. Ownership already compared the names.

**Fix.** From rules version 5, an actor that gets the name of an earlier one uses that one's count. Moving the earlier actor to the new ID would
have left the late requests of the old ID without a name.

**Test.** `TestHeldSeatsCountUnderAnotherActorIDOfTheSameName`.

**Cost.** Array 347, and one scan of the actors at each credential's first request.
