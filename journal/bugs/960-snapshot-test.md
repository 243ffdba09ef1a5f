# 960: The benchmark read an empty snapshot again

A model-written audit of the tests found that the benchmark repeated an empty snapshot, which could hide a wrong one.
`TestSnapshotIsReadDuringTheLoad` still failed on a busy machine, when one empty snapshot outlasted the load.

The test was wrong: nothing ordered the first hold before the snapshot. It now sells half of the seats in the setup, and the
benchmark waits until every local replica has executed those sales. The retry is gone. The test requires exactly one snapshot,
with at least 45% of the seats. It passed 15 of 15 runs on a busy machine.
