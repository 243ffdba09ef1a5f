# 659: An applied write exited with 1 if its output failed

Found by a model-run test of the HTTP API, the commands and the access rules. With a full disk behind standard output,
`hold` reported invalid usage and named no reservation ID.

**Cause.** The error of the output had no exit code of its own.

**Fix.** After an applied write it exits with 4, and says so on standard error; `hold` adds the reservation ID. That
covers `import` and `raise-limit`.

**Cost.** None.

**Test.** `TestAppliedWriteWithFailedOutputHasAnUnknownOutcome`. In a rerun on real processes both commands exited with
4.
