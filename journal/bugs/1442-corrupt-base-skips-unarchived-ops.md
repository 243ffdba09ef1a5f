# 1442: After a corrupt retained checkpoint, a replaced event log replica skipped unarchived ops

**Found by** a model-run reading of the code, and confirmed on real processes. With a full archive that ended at op 191 and one
corrupt `checkpoint-retained-*` file, two replaced replicas started at op 240. A third replacement would have lost the ops between.

**Cause.** A replica dropped the corrupt checkpoint without a trace, and offered its next one as the oldest.

**Fix.** An event log with an archive keeps the unreadable file, or leaves one if it releases its oldest base. Until the archive reaches the
next checkpoint, it refuses that one to a peer, and `status` names the reason. The peer times out and asks another replica. A refusal
of every checkpoint after the archived op lost: a replica that restarts beside an unreachable archive does not know that op.

**Cost.** The replacement waits for three timeouts, or, if no running peer has an intact base, for the archive. An earlier release
deletes the file at its start. A base whose file was deleted is not noticed.

**Test.** `TestReplacedEventLogReplicaSkipsNoUnarchivedOpAfterACorruptBase` failed before.
