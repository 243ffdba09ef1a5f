# 1262: A primary with a copy of a diverged state acknowledged its results (partly open)

**Found.** A model-run check of the leads of 1234. Of three replicas, one had an unversioned rule, the execution of a correct one
stalled before its next checkpoint, and the third fetched the checkpoint of the first. As the primary it acknowledged the balance
1013 instead of 13, in 2 of 2 runs. With correct builds the answer was 13.

**Cause.** `hasMajority` always counted the replica itself, so one execution had two votes.

**Fix.** A replica counts its own unconfirmed copy only while each live peer has reported a matching digest, and none a different one.
A recovering peer need not match.

**Failed attempts.** Excluding the copy only after a mismatch left the bug in the rerun. The report of the correct replica preceded
the installed checkpoint, so there was no digest to compare it with. Waiting for a recovering peer too stalled event log seed 10000040.

**Cost.** If the majority needs such a replica, it withholds its results and changes until each live peer has reached its checkpoint.
1341 limits that to a copy of results without an agreement.

**Test.** `TestOwnCopiedStateCountsOnlyIfEachLivePeerMatches`. None of 4 reruns acknowledged 1013; 3 had fetched the diverged checkpoint.

## The correct replica is then killed

The copy and its source still acknowledged 1013, because a checkpoint could hold results that only its writer had computed.

**Fix.** A checkpoint is committed only once a majority has computed its results, so a lagging peer gets the previous one and executes
the rest itself. Differing results and a full disk need the commit earlier. That checkpoint is marked in its manifest, and no peer gets
it until a majority agrees or the state hashes are known to differ. It no longer matters which of the two becomes the primary.
1561 also sends it if no live replica can report its results.

**Failed attempt.** The mark without the delay stalled a bare majority in event log seeds 308 and 454 of 500.

**Cost.** A replica skips a checkpoint that has no agreement when the next is due, as in a long replay. A bare majority waits if one
member needs a checkpoint that passes a corrupt record and has no agreement.

**Tests.** `TestCheckpointWaitsUntilAMajorityHasComputedItsResults`, `TestUnagreedCheckpointIsWithheldFromPeersAfterARestart`. On
separate processes the answer was 1013 before the fix. With it the third replica computed 13, and the two stopped answering.

## Why it stays open

A copy still completes a bare majority (`TestKnownBugCopyOfADivergedStateCompletesABareMajority`) in three cases:

- The source's state differs, but its results up to the checkpoint do not. Only a majority's state hash shows that, and the third
  replica may have stopped before it wrote one. The same two replicas must serve if the source is correct.
- The copy is made after a known mismatch, which the recovery in place needs, and has never received the other hash.
- The source had a full disk, and the correct replica is down or lacks the op of the marked checkpoint (1561).
