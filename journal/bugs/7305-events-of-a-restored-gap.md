# 7305: O3: a move deleted the events before a restore with `--allow-missing-events`

**Found by:** A model-run test of the runbooks.

**Symptom.** One lost file needed that flag. The cluster served the other 374,000 events until "Move the archive" deleted them, with a healthy `status`.

**Cause.** The restore records all earlier ops as one gap, and the refill and the removal guard looked only at required ops.

**Fix.** Within a gap before a restore, a store needs each op that any store can replay. A replica asks all its peers once, and reports its store as unlisted until
they have answered. The guard protects the ops that a replica serves before the removal.

Not built: recording only the absent ops. The restored state must be the same on each machine, and must be reproducible from the log alone. That would also leave
out the clusters that 0.5 has restored.

**Tests:** `TestEventsOfARestoredGapSurviveAMoveAndNewMachines`, `TestRemovalProtectsTheExistingEventsOfARestoredGap`.

**Cost.** `status` of such a cluster is degraded while a corrupt file of the gap is in a store.
