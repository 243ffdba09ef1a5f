# 6027: A restarted sink emptied `lost_changes` for a moment (F9)

Found by a model-run test of the feed and the sink.

**Effect.** While a supervisor restarted a sink that exits with status 2, some queries returned no lost row.

**Cause.** The claim deleted the rows behind the view, and a later transaction refilled them.

**Fix.** Only a sink whose offset is in the cluster's history empties the view.

**Tests.** `TestSinkOfATrialRestoreFencesNoOther`.

**Cost.** None.
