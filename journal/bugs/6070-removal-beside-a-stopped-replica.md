# 6070: `archive remove` succeeded for a store in use beside a stopped replica (N-repair-4)

Found by a model-run test of the refill's fixes.

**Effect.** The operator had changed the cluster file, but had restarted no replica. The command printed "Kept" and exited with 0, so the only store
was deleted.

**Cause.** It took each unused entry for a lost store of another machine.

**Fix.** It keeps a store only if the command's cluster file still names it, and refuses otherwise. A move into the same path is refused for good
(N-repair-6, a known issue), since the runbook's next step would delete the new stores.

**Tests.** `TestArchiveRemoveRefusesAStoreInUseBesideAStoppedReplica`.

**Cost.** None.
