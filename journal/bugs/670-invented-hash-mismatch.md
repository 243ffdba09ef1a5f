# 670: `status` advised erasing the only healthy replica

Found by a model-run test of the operator's tools. Beside replicas that had restarted on full disks, it reported a
differing state hash at op 0.

**Cause.** A closed data directory reports an empty hash, which was compared with a real one.

**Fix.** An empty hash is not compared.

**Cost.** None.

**Test.** `TestClosedDataDirectoryHasNoStateHashMismatch`. A rerun on real processes reported no mismatch.
