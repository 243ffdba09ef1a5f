# 792: A replay changed acknowledged results (partly open)

**Found.** A model-run trial of the library (475), and a model-run test of requests: after a restart of all replicas a
counter went from 60 to 40, 34 or 70, with a healthy status. The application kept state outside the store, wrote through
`GetRange`, or changed a rule without a version.

**Cause.** Replicas compared the digest of their results only with each other, never with their own earlier execution.

**Fix.** A replica writes the last published op, its checksum and that digest to `results-digest`, and a backup has them
in its header. A replay that reaches that op with another digest stops the replica or the restore. No regular checkpoint
is taken before that op, so the earlier build can return. Deleting the file, or `restore --allow-changed-results`,
accepts the new results, which the recovery from a nondeterministic build needs.

**Cost.** One unsynced write of a few bytes in the background, at most every 2 ms; not measured. A kill can lose the
last 2 ms of the record, and a power loss more. Earlier builds ignore the file and the header field. Ticketing has no
digest.

**Tests.** `TestReplicaRefusesAReplayWithOtherResults`, `TestRestoreRefusesAReplayWithOtherResults`. The rerun shows no
changed result in its three variants.

**Open: no op follows the checkpoint.** Nothing is replayed then, and the log cannot see the fields of a Go value, so
lost state looks like a rule that resets it. Only a second execution on reloaded copies finds that, as `Simulate` does.
For `GetRange`, a copy would break `WriteGuard`, and marking each read range dirty would put whole arrays into every
checkpoint; neither was built. `TestKnownBugStateOutsideTheStoreIsLostWithoutAnError`.

**Open: other replays.** The feed delivers a replayed op before any stored digest is reached, also during the replay of
a start, and archived ops after a backup have none. That needs a digest per op in the log, which changes the prepare
format, and was not attempted. `TestKnownBugFeedReplaysWithAnUnversionedRule`.
