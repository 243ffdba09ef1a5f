# 6310: N-core-1: one lost log file deleted an event log's only replay base

**Found by:** A model-run test of the core.

**Symptom.** In an event log without an archive that no longer starts at op 1, a replica refilled a lost log file but could not replay the events before its
latest checkpoint. After that on each replica, those events were gone.

**Cause.** The retention released each checkpoint before the first op after the last gap, also while that gap was being refilled.

**Fix.** It compares with the op at which the log will start after its refills.

**Test:** `TestLostLogFileReleasesNoBaseBeforeItsRefill`.

**Cost.** A ticketing replica whose lost file no peer has keeps those checkpoints until the retention passes the gap.
