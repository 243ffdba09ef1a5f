# A primary answered nothing after every replica was rebuilt

Found by a run of `TestRebuildingEachReplicaEndsDisagreement` on a busy machine.

Cause: The primary had seen three hashes at one checkpoint. Its rebuilt peers skipped that checkpoint in their replay, so
their old hashes stayed, and a primary without a majority logged no new checkpoint.

Fix: It logs a checkpoint without any request once such a peer has executed the log. It tries 7 times, and forgets no hash.

Tests: `TestRebuiltPeerOutdatesADisagreement` covers the condition. Of 130 concurrent runs of the first test under the race
detector, 13 did not pass before the fix, and none after it.
