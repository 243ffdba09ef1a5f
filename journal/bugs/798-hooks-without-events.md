# 798: Hooks got requests without events

**Found.** A model-run test of the library: `status` ended nodes whose `IsUrgent` read the first event.

**Cause.** The probe is a batch without events, and reached the admission hooks and `CompileBatch`. `PrefetchBatches`
could get no bytes too.

**Fix.** None of them is called without events.

**Test.** `TestHooksGetNoEmptyRequest`. The rerun of the `IsUrgent` variant passes.
