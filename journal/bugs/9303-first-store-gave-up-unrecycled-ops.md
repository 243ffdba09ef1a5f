# 9303: A first store gave up ops that no replica had recycled

**Found by** a model-run test of [9570](9570-first-store-stalled-the-upgrade.md), which extended the bug to the upgrade from 0.5.

**Effect.** A rolling restart brought the first store, first to a replica whose disk had been replaced. The catalog recorded the ops before its log as an accepted loss, although both peers had them and
then archived them. A later move of the archive dropped them, and `tail` exited with 0 without 1,487 of 1,501 changes.

**Cause.** A peer without a store counted as having nothing to give.

**Fix.** Until such a peer has recycled its log, it counts like a silent one. The decision follows once every replica has its store. A first version lacked that, and a model-run test found a cluster
whose disks had all been replaced degraded for good.

**Tests.** `TestFirstStoreGivesUpNoOpThatAPeerCanArchive`, `TestFirstStoreOfAShortLogGivesUpNoOpBesideASilentPeer`.

**Cost.** If the log of the first replica starts after op 1 and a peer has not recycled, `status` is degraded until that peer has its store. So the rolling restart must continue
without a healthy `status`, or begin with that peer.
