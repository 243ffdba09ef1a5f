# 6043: A consumer overwrote the named offset of another credential (D7)

Found by a model-run test of mixed features.

**Effect.** `status` showed no lag for a stopped consumer after another one had used its name.

**Cause.** The record had the first credential, but no report was compared with it.

**Fix.** Another credential gets its own record, `NAME@CREDENTIAL`, and takes the name once the first is revoked or has expired. The first attempt
refused its report. A model-run test of that fix showed that the rotation of a credential then stopped the sink for good.

**Tests.** `TestNameOfAConsumerPassesOnlyFromAnInvalidCredential`.

**Cost.** None.
