# 1660: A key conflict of `append` had the exit code of a transient failure

**Found by** a model-run test of the event log's commands, as a lead.

**Symptom.** `append --idempotency-key` exited with 3 if the key had been used with other events. That was true and documented, but 3 is
also the code of a lost connection, so a script that repeats on 3 never ended.

**Cause.** `AppendWithKey` gave the status 422 no error of its own.

**Fix.** It wraps `eventlog.ErrKeyConflict`, and the command exits with 2, as other commands do after a rejection. If an earlier attempt of
the same call had no answer, the code stays 4. No release has the flag.

**Test.** `TestKeyedAppendWithAConflictingKeyIsRejected` gets 3 without the fix.
