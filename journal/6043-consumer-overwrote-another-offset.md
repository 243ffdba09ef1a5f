# 6043: A consumer overwrote the named offset of another credential (D7)

Found by a model-run test of mixed features.

**Effect.** `status` showed no lag for a stopped consumer after another one had used its name.

**Cause.** The record had the first credential, but no report was compared with it.

**Fix.** Another credential's report is refused. Two records with one name were rejected: the status and the metrics identify a consumer by its name.

**Tests.** `TestNamedOffsetTakesNoReportOfAnotherCredential`.

**Cost.** A consumer that changes to a credential with another name needs `tail --forget` first.
