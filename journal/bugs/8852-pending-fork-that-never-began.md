# 8852: A fork that never began stayed in the record (FORKS2, FORKS7)

**Found by** a model-run test of the fix of [8102](8102-interrupted-recovery-and-its-record.md).

**Symptom.** A promotion ended between its record and its request, and the old region returned. Every command beside the record refused the healthy
cluster, and so did the repetition.

**Cause.** Nothing withdrew a pending fork. Replicas with the parent history do not refute it, since they may have lost the fork and been refilled.

**Fix.** The record has the incarnation of the initiator. If that incarnation still has the history that serves, it has never entered the fork, and a
repetition removes the entry. A request that arrives later is refused ([9002](9002-withdrawn-fork-began-late.md)). Otherwise the error of a promotion names the way out.

**Test.** `TestRepetitionWithdrawsAForkThatItsInitiatorHasNeverEntered`.

**Cost.** The status of a replica and the record each have one more field.

**Remains.** After a restart of the initiator only a fork ends the refusal (`TestKnownBugUnbegunForkStaysPendingAfterARestartOfItsInitiator`).
A gateway reads the record once, so it keeps a fork that is withdrawn later, also one that was refused (`TestKnownBugGatewayKeepsAWithdrawnForkUntilItsRestart`).
Reading it again was not tried. It must tell a withdrawal from an older copy of the file, which would readmit a replaced history.

**Repair.** A model-run test stalled the initiator's disk while it stored the fork. Its status had only the stored history, so the repetition withdrew a fork that later replaced the serving one.
The fork now stays if the initiator knows any later history (`TestRepetitionKeepsAForkThatItsInitiatorHasYetToStore`).
