# 805: A repeated name made `/metrics` fail

**Found.** A model-run test of the library: status 500 if two result bytes had one name, or a table was called
`sessions`.

**Cause.** Each gave two series with equal labels.

**Fix.** Results are summed by name, and a repeated table name gets a suffix.

**Test.** `TestMetricsAllowRepeatedNames`. The rerun of the first variant passes.
