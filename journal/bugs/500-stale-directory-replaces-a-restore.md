# 500: One stale directory replaced a restored majority

**Found by** a model-run test of recovery. Two replicas were restored, and the third kept a directory that had run under the
same cluster file. `status` was healthy, and a state transfer had overwritten both restored directories.

**Cause.** A restored directory has no history ID, and adopted that of any single peer.

**Fix.** A history ID now holds a hash of the prepare at which it began, so no message or file changes its format. A restored
directory joins only a history that began at its own head. An earlier restore of the same backup began there too, so a history
that has ops of its own must also be on a majority. An empty replica does not enlarge a minority that a restored peer refuses.

**Cost.** A restored directory no longer joins a history that 2c04144 began, or a minority that has served. It must start empty.

**Test.** `TestStaleMinorityDoesNotReplaceRestoredDisks` failed before, and has 28 combinations of history and disks.
The case passes on real processes, with a bootstrapped and with a restored stale directory. So does a later model-run find, a
repeated restore of a lost majority beside a lagging survivor.

The ID takes one random draw fewer. That exposed a delay in `TestRecoveryKeepsItsPollWhenAPeerBecomesUnreachable`, which passes
since a recovering replica sends no repair request while its peers would ignore it as superseded.
