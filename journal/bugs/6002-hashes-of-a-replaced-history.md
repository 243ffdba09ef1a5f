# 6002: State hashes of a replaced history counted as a majority (V2)

Found by a model-run test of consensus.

**Effect.** A lagging replica had heard its peers' hashes at op X, and then founded a fork with a shorter log. It confirmed no checkpoint before op X, and a
checkpoint at that op made it exit as outvoted.

**Cause.** Hashes were kept by op and slot. Only a restart of the node cleared them, and a fork restarts it only if its gateway had served the earlier history.

**Fix.** `followHistory` discards all reports of peers when the replica enters another history, by the function that does so for a changed member.
With [6001](6001-digest-of-a-dead-process.md) a lost hash cannot be logged as confirmed either.

**Test.** `TestForkDiscardsTheReportsOfPeers`. **Cost.** None.
