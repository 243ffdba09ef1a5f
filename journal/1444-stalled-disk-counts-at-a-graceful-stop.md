# 1444: A replica with a stalled disk counted at a graceful stop

**Found by** a model-run fault test, and repeated with a suspended block device. A container that was replaced beside that replica
stayed in recovery, so the cluster committed nothing.

**Cause.** The stalled replica acknowledged the stop, so the others counted as a majority and no seal was written, or it became a
witness. The next start needs a synced claim from it.

**Fix.** A peer counts once it has been seen with a durable log, or its durable op has changed. After 0.5 s the others count too, but only
if there would otherwise be too few witnesses. Ignoring a peer equals losing its acknowledgement, so the safety argument is unchanged.

**Cost.** A stop waits for one sync of its peers, or for 0.5 s and a seal beside a stalled disk.

**Still open.** A disk that has had nothing to write since it stalled looks healthy. That needs a write on every peer at each stop,
which was not tried. `TestKnownBugStopOfAnIdleClusterCountsAStalledDisk` shows it.

**Test.** `TestStopSealsBesideAStalledDisk` failed before. `TestStopSealsAlthoughTheDiskOfItsOnlyWitnessStalls` checks the fallback.
