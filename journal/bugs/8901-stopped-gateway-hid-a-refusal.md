# 8901: TypeScript reported a revoked token as `unreachable` (TR7)

Found by a model-run test of 8504, whose regression it is.

**Effect.** While one learned gateway was stopped, each read failed with `unreachable`, although the others answered 401.

**Cause.** A round threw its last failure.

**Fix.** It prefers `access_denied` to a transport error or a timeout, unless a node was only unavailable.

**Test.** `http-gateways.test.ts`.

**Cost.** None.
