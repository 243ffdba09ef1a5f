# 1444: A replica with a stalled disk counted at a graceful stop

**Found by** a model-run fault test, and repeated with a suspended block device. A container that was replaced beside that replica
stayed in recovery, so the cluster committed nothing.

**Cause.** The stalled replica acknowledged the stop, so the others counted as a majority and no seal was written, or it became a
witness. The next start needs a synced claim from it.

**Fix.** A peer counts once it has been seen with a durable log, or its durable op has changed. After 0.5 s the others count too, but only
if there would otherwise be too few witnesses. Ignoring a peer equals losing its acknowledgement, so the safety argument is unchanged.

**Cost.** A stop waits for one sync of its peers, or for 0.5 s and a seal beside a stalled disk.

**An idle disk** that had stalled still looked healthy. Since 0.5 each verified voter rewrites its metadata when a peer stops, and inverts
a bit of its acknowledgements until that is synced. Only delaying the acknowledgement would lose the fallback. A stopping 0.4 ignores
the inverted ones, and so lacks that fallback during an upgrade. `TestStopOfAnIdleClusterSealsBesideAStalledDisk` failed before.

**Test.** `TestStopSealsBesideAStalledDisk` failed before. `TestStopSealsAlthoughTheDiskOfItsOnlyWitnessStalls` checks the fallback.
