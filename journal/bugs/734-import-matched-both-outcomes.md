# `ImportManifest` matched both outcomes

Found by a model-run test of the clients. A partly applied import matched `ErrNotApplied` and `ErrOutcomeUnknown`. A
block conflict matched neither.

Cause: The error wrapped a `RejectionError`, which matches `ErrNotApplied`.

Fix: Both errors match only `ErrOutcomeUnknown`. `GetRejectionStatus` still returns the status.

Tests that fail without the fix: `TestPartlyAppliedImportMatchesOnlyOutcomeUnknown`. The original case, rerun on real
processes, no longer shows the bug.
