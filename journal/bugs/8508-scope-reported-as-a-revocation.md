# 8508: The HTTP clients of Go and TypeScript reported a scope as a refused credential (CN5)

Found by a model-run test of the clients.

**Effect.** A read of a show outside `--shows` tried every node, and returned `ErrAccessDenied` or `access_denied`, which the manual defines as a revoked credential or a wrong role.

**Cause.** A scope and a role have the same status and code.

**Fix.** The body of a scope's refusal has `"out_of_scope": true`, and the clients return `ErrForbidden` or `forbidden` at once.

**Tests.** `TestHTTPClientDistinguishesAScopeFromARole`, `http-refusals.test.ts`.

**Cost.** One optional field. A node of 0.5 lacks it.
