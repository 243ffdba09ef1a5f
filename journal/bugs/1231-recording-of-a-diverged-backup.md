# 1231: A reverted backup served the changes of its divergence

**Found.** A model-run check of the result agreement (793). One backup ran a build with an unversioned rule, and was reverted
before the next checkpoint. Its feed then had the balance 1013 instead of the acknowledged 13, with a healthy status.

**Cause.** The feed withheld those changes from consumers, but wrote them to its files. A restart does not record a stored op again.

**Fix.** The files end at the last op on which a majority has agreed.

**Failed attempt.** It still stored the changes up to a checkpoint. A stop between that write and the checkpoint's commit showed
the bug again, in 1 of 3 runs.

**Cost.** A replica that stops between a checkpoint and the agreement on its ops has a gap in its recording, which a replay or
a peer must serve.

**Test.** `TestRestartRecordsWithheldChangesAgain`. Of 8 reruns, 7 deliver 13, and in one the replica is outvoted first.
