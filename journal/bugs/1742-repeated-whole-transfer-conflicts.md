# 1742: A repeated transfer of a whole reservation gets `operation_id_conflict`

**Found by** a model-run test of the clients, with a sold and a held seat. Nothing applies twice, and `already_applied` exits with 2 too.

**Cause.** The command selects its seats from the current state, so its repetition sends other events under the same ID.

**Open.** No code was changed. The status does not say which field differs, so a command that printed `already_applied` instead would also
print it for another target. A fix needs a replicated transfer of a whole reservation.

**Test.** `TestKnownBugRepeatedTransferOfAReservationConflicts`.
