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

**Test.** `TestOwnCopiedStateCountsOnlyIfEachLivePeerMatches`. None of 4 reruns acknowledged 1013; 3 had fetched the diverged checkpoint.

## Why it stays open

If the correct replica is then killed, the copy and its source still acknowledge 1013, also on separate processes
(`TestKnownBugCopyOfADivergedStateCompletesABareMajority`). By reading, so does a source that restarts from its checkpoint and
becomes the primary.

Left to try: send with a checkpoint whether a majority has computed its results, and never count a copy without that mark unless
all replicas match.
