# 902: A full event log fired no alert

Found by a model-run test of the retention fixes. Every append was refused, while `ready` and `probe_success` were 1 and no metric
showed an error.

**Cause.** The probes pass a full log. It is full with a fifth of its space free, and `PacklogDiskAlmostFull` needs a tenth or 1 GiB.

**Fix.** The metric `packlog_replica_log_full`, and the critical alert `PacklogLogFull`. On a large disk nothing warns earlier.

**Cost.** Operators install the new rules.

**Test.** `TestMetricsReportAFullLog` fails without the fix, and `deploy/alerts_test.yml` has the case. On real processes the metric
is 1.
