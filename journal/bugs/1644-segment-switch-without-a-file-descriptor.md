# 1644: A segment switch without a free file descriptor failed the log

**Found by** a model-run test of entry 1363, as a lead that a unit test confirmed.

**Cause.** The switch opens `segment-range`, and each error but a full disk was final.

**Fix.** It repeats that write after `EMFILE` or `ENFILE`.

**Cost.** The append waits. After 10 s the replica still exits.

**Test.** `TestSegmentSwitchWaitsForAFileDescriptor` failed before.
