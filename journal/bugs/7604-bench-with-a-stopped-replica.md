# 7604: `bench --config` waited for a replica that was down throughout

**Found by** a model-run test of the operator's procedures. Entry 6081 has the symptom and the cause.

**Fix.** The coordinator asks each replica of a running cluster for its status before the load. It omits from the comparison those that answer neither then
nor at the end. Check 5 then fails if the others differ, and is otherwise `not_tested` with their names. A replica that stops during the run is still awaited
for 90 s and fails the check, now after a progress line.

**Test.** `TestRunNamesAReplicaThatWasDownThroughout` runs the whole benchmark, and replaces the expected failure.

**Cost.** Up to 5 s before and after the load for each replica that drops packets.
