# A primary answered nothing after every replica was rebuilt

Found by a run of `TestRebuildingEachReplicaEndsDisagreement` on a busy machine.

Cause: The primary had seen three hashes at one checkpoint. Its rebuilt peers skipped that checkpoint in their replay, so
their old hashes stayed, and a primary without a majority logged no new checkpoint.

Fix: It logs a checkpoint without any request once such a peer has executed the log. It tries 7 times, and forgets no hash.

Tests: `TestRebuiltPeerOutdatesADisagreement` covers the condition. Of 130 concurrent runs of the first test under the race
detector, 13 stalled before the fix, and none after it.

One run after it failed earlier, at a load average near 480: `status` did not name the arrays that differ. That is not traced. By
reading, each replica asks its peers only for its own latest checkpoint, which they may have skipped.

## Why it stays open

A model-run check found no wrong answer, but the fix is incomplete. With 320 MiB of state, the rebuilt peers were still writing an earlier
checkpoint during all 7 tries, in 3 of 3 runs (`TestKnownBugDisagreementOutlastsASlowCheckpointOfRebuiltPeers`). A fix is left to try:
an exponential backoff passed 2 of 2 runs, but had no other test.
