# A partly applied import exited with "not applied"

Found by a model-run test of the HTTP API, the commands and the import. After SIGINT the command exited with 3 or 1,
with seats added.

Cause: It reported the outcome of its last request.

Fix: The import records whether any write may have applied. From then on, a failure that is no rejection exits with 4.

Tests that fail without the fix: `TestPartlyAppliedImportHasAnUnknownOutcome`. The original case, rerun on real
processes, no longer shows the bug.
