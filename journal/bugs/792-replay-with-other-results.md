# 792: A replay changed acknowledged results (partly open)

**Found.** A model-run trial of the library (475), and a model-run test of requests: after a restart of all replicas a
counter went from 60 to 40, 34 or 70, with a healthy status. The application kept state outside the store, wrote through
`GetRange`, or changed a rule without a version.

**Cause.** Replicas compared the digest of their results only with each other, never with their own earlier execution.

**Fix.** A replica writes the last op on whose results a majority has agreed, its checksum and that digest to `results-digest`, and a backup has them
in its header. A replay that reaches that op with another digest stops the replica or the restore. No regular checkpoint
is taken before that op, so the earlier build can return. Deleting the file, or `restore --allow-changed-results`,
accepts the new results, which the recovery from a nondeterministic build needs.

**Cost.** One unsynced write of a few bytes in the background, at most every 2 ms; not measured. A kill can lose the
last 2 ms of the record, and a power loss more. Earlier builds ignore the file and the header field. Ticketing has no
digest.

**Tests.** `TestReplicaRefusesAReplayWithOtherResults`, `TestRestoreRefusesAReplayWithOtherResults`. The rerun shows no
changed result in its three variants.

## Other replays

The feed delivered a replayed op before any stored digest was reached, and the archived ops after a backup had none.

- The feed first runs a trial replay to the next checkpoint, or to the present, and compares the digest there. Checkpoints
  of 2c04144 have it too. During the replay of a start it delivers nothing before the recorded op is reproduced.
- From rules version 3 the last 5 bytes of a prepare's header hold 32 bits of the agreed digest of an earlier op. An idle
  primary logs an empty prepare for that after 100 ms. `restore` compares them.

**Cost.** A consumer of unrecorded ops costs two replays, and waits for the first. The event log, whose results are
positions, skips both checks. A restore cannot check the archived ops of 2c04144, or those that no later op follows,
because nothing has recorded their results.

**Tests.** `TestFeedRefusesAReplayWithAnUnversionedRule`, `TestRestoreRefusesArchivedOpsWithOtherResults`.

## A write through `GetRange`

It marked no chunk. A snapshot now hashes the used chunks of each array on which `GetRange` was called, and copies the
modified ones at once, so the write is saved. Execution pauses for that at each checkpoint, and the copies take heap
memory until it is written. Ticketing guards each write and skips this.

**Tests.** `TestWriteThroughGetRangeSurvivesARestart`, `TestSnapshotsHaveExactlyTheEarlierWritesToAnExposedArray`. In the
rerun that variant keeps its counter.

## Why it stays open

State outside the store is still lost if all replicas restart with no event after their checkpoint
(`TestKnownBugStateOutsideTheStoreIsLostWithoutAnError`). Take two machines that add each amount to a field. A returns that
field. B returns the amount, and keeps the field as a statistic that no result uses. Each applies the amount 5, takes a
checkpoint, recycles its log and restarts. Up to then their results, arrays and fields are equal, byte for byte. Both then
compute 1 for the amount 1, on every replica. That is wrong for A and right for B, which must keep working. Only the
application's code tells them apart. Saving the fields by reflection is no way out, since they may hold pointers, locks,
closures and package variables.

While the log before the checkpoint is retained, a start could execute it again and compare the next results. That finds
only some cases, needs a second state for an unbounded time, and was not built. `packlogtest.Simulate` does it in a test.
