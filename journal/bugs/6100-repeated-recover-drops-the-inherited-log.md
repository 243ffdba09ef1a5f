# V4: a repeated `recover` forked again at an earlier op

**Found by** the simulator (journal 5250), and then a model-run test of consensus on real processes.

**Symptom.** The only replica with the inherited log stopped while the other founders copied it. The command exited with 3 and asked
for a repetition, which exited with 0 and kept 0 of 300,000 acknowledged events.

**Cause.** `ForceQuorum` never compared its head with the head that the previous fork had inherited. The simulated operator avoided that
call with knowledge from the oracle (5b9ade03), so no seed showed it.

**Fix.** `ForceQuorum` refuses a head before the *selected head*, unless `--abandon-inherited-log` is passed, which also pauses the sales.
The selected head is the latest of the replica's own inherited head, that in a peer's fork record, and that of `PrepareFork`. The command
sends the latter to every replica before it calls the initiator. The first draft lacked that step: an initiator that died before its
first announcement left no trace. The simulator's guard is removed.

`PrepareFork` is kept in memory, so the command also writes the selected head to `recovered-CLUSTER_ID` beside the cluster file. It is
unknown only to a repetition from another machine, after the initiator has failed before its announcement and every other replica has restarted.

**Tests.** `TestRepeatedForceQuorumKeepsTheSelectedLog`, `TestForkDoesNotServeWithoutItsInheritedLog`,
`TestRepeatedForcedQuorumKeepsTheLogOfTheOperatorsRecord`; the seeds 540021323 and 540025602 of `ticketing-regions`.

**Cost.** One admin call per replica. The command needs 0.6 on the replicas that it forks, because earlier ones cannot refuse.
