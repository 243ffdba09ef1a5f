# 9002: A withdrawn fork began when its request arrived

**Found by** a model-run test of the fix of [8852](8852-pending-fork-that-never-began.md).

**Symptom.** The request of a promotion was lost, and the command failed. The old region returned, and a repetition removed the fork from the record. The kernel retransmitted the request after 26 s,
the cut-off region forked, and the appends that the old region had acknowledged beside the record were lost.

**Cause.** The withdrawal only read the initiator's status, and the initiator accepted a request of any age.

**Fix.** A request carries the token of the initiator's status, which changes at a restart and at a call of `/v1/fence-fork-requests`. Each run makes that call for its pending forks before its survey,
and withdraws only those whose initiator has answered. A token also expires 5 s after the fork's preparation, by the monotonic clock.

**The same mistake elsewhere, by reading.** A run during which the old region resumed by itself removed every pending fork from the record, also a promotion whose initiator was silent and could still announce it.
It now repeats itself, and so withdraws that fork or refuses (`TestHistoryThatResumesBesideAPendingPromotionRequiresARepetition`). That case was not run on real processes.

**Tests.** `TestForceQuorumRefusesADelayedRequest`, `TestRepetitionKeepsAForkWhoseRequestItCannotFence`, and on real processes `TestLateRequestBeginsNoWithdrawnFork`.

**Cost.** One route, one parameter and one field of the status. A repetition waits up to 3 s for each initiator that drops packets.
