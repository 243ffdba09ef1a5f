# 662: Some rejections printed no JSON line

Found by a model-run test of the HTTP API, the commands and the access rules, and by a model-run check of recorded
client histories. Four commands exited with 2 and an empty output under `--json`.

**Cause.** The rejection of a preceding lookup bypassed the code that prints results.

**Fix.** The common error path prints any rejection that has no output yet: as a result for a write, and as an error
object for a read.

**Cost.** None.

**Test.** `TestEveryRejectionPrintsAJSONLine`. Both reruns on real processes found a line for each command.
