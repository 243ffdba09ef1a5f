# 6066: Forked Python workers shared a fencing token

Found by reading, in a model-run test of the clients' fixes. Two runs on real processes did not show it.

**Effect.** A worker could rely on a sibling's old fence of their common token. Once that expired, its abandoned attempt could apply after its next call.

**Cause.** A forked process inherited the token.

**Fix.** A token belongs to the process that has drawn it.

**Tests.** `test_forked_process_draws_its_own_token`.

**Cost.** None.
