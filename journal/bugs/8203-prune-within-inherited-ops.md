# 8203: `tail --archive` exited with 2 for expired ops of a fork's parent

**Found by** a model-run test of refills, once. The list of that store's files showed the cause, and a store with the same kind of files repeats it.

**Symptom.** The command printed the parent's ops and then "op 6242 is not retained", although the first op was 8569.

**Cause.** The fork's retention had ended within the ops that it had inherited. The chain dropped the parent only for a prune after the fork, so it began
at the parent's leftover files, which no checkpoint preceded.

**Fix.** The chain begins after the fork's prune, in whichever history that is.

**Tests.** `TestArchiveSkipsParentFilesBeforeThePruneOfTheFork`, which writes the marker itself, and `TestChainStartsAfterAPruneWithinTheInheritedOps`. **Cost.** None.
