# 8851: An ancestor of an abandoned fork stopped the cluster again (FORKS5)

**Found by** a model-run test of the fix of [8100](8100-forks-that-did-not-know-each-other.md).

**Symptom.** After a conflict the operator gave up one fork. A replica with the parent of that fork returned, and stopped the cluster again.

**Cause.** The new `ForkRecord` had the ID of each peer's history, without its ancestors.

**Fix.** It also has the ancestors of each peer's fork that has served. Test: `TestForkKnowsTheAncestorsOfTheForkThatItGivesUp`.

**Rejected.** Counting every lower fork number as known includes forks that nobody has given up ([8853](8853-fork-given-up-without-its-id.md)).

**Remains.** The initiator has those ancestors only in memory, because the metadata has no room for 8 more IDs
(`TestKnownBugRestartForgetsTheAncestorsOfAConflictingFork`).
