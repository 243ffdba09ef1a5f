# 6500: A library's HTTP routes ignored scopes (C4)

**Found by** a model-run test of credentials. A credential with `--shows 1` changed counter 2 through a route that calls `Node.Submit`.

**Cause.** Only the binary protocol called `CheckEvents`; ticketing checked in its own handler. `Node.Submit` also took the
credential from its context, so with another context it skipped limits and revocation.

**Fix.** The gateway checks the scope of every request and submission in `findScopeRefusal`, and refuses a scope that it has no
checker for. Only a key lookup and a batch marked `IsScopeExempt` pass. `Caller.Credential` carries the credential to `Submit`.

The same mistake elsewhere: `Caller.CanReadLog` was true for a consumer with shows; a library accepted `--max-held-seats` and
`--reservations own`, which its state machine cannot enforce; `next_cursor` of `GET /v1/shows` named a show outside the scope.

**Tests.** `TestSubmitEnforcesTheCallersCredential`, `TestShowCursorNamesNoShowOutsideTheScope`.

**Cost.** A ticketing write of a scoped credential over HTTP is checked twice.
