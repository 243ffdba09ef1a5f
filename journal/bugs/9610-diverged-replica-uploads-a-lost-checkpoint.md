# 9610: An isolated diverged replica uploads a checkpoint of its lost log (open)

**Found by** a model-run test of [9451](9451-isolated-replica-uploaded-lost-ops.md) on real processes.

**Symptom.** A paused diverged replica resumed behind a partition, after the majority had renamed its objects. In about half of the attempts it uploaded a checkpoint.
`tail --from` a later offset then failed on the serving replicas with "does not follow op". `tail --archive` and `restore` succeeded.

**Cause.** `archiveBases` does not check for a contradiction. The majority finds an abandoned checkpoint only through a contradicting op file.

**Not fixed.** Skipping the upload while the uploader reports a contradiction would be incomplete: the feed can run before the uploader's next listing, and that listing can
[miss the contradiction](9613-cached-comparison-hides-a-contradiction.md). A complete fix renames each checkpoint that contradicts the confirmed log, or lets the feed use an earlier base.
Both change code that every archive depends on. None was attempted.

**Test.** `TestKnownBugDivergedReplicaUploadsACheckpointToAContradictingStore`.
