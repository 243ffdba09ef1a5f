# 657: A consumer deleted another's tracked offset

Found by a model-run test of the HTTP API, the commands and the access rules. The call needed no `Packlog-Target`, and
was not logged.

**Cause.** Only POST counted as a change of state, and the route accepted every role that reads the log.

**Fix.** Every method but GET and HEAD counts. Names have no owner, so the deletion needs the admin role.

**Cost.** `tail --forget` and `ForgetConsumer` of earlier releases are refused.

**Test.** `TestEveryCallThatChangesStateNeedsItsTargetAndIsLogged` and `TestOnlyAnAdminForgetsAConsumer`. A rerun on
real processes got 403.
