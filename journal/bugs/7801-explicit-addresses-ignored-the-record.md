# 7801: Explicit addresses ignored the record (REFORK7)

**Found by** a model-run test of the fixes of `recover`.

**Symptom.** `hold --config F --addresses A` wrote to a replaced region, although the record was beside F.

**Cause.** That path took only the cluster ID from F. So did `--http-addresses` and `--admin-addresses`.

**Fix.** `LoadExpectedClusterID` also returns the record's history. A running gateway still reads the record only at its start, which belongs to
the known issue of journal 7103; its remedy now names the restart.

**Test.** `TestCommandWithTheRecordRefusesAReplacedRegion`.

**Cost.** To read a replaced history with `--admin-addresses`, omit `--config`.
