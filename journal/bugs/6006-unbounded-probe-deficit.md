# 6006: A client stayed at a frozen gateway after that had been in a crash loop (V3, K2)

Found by the simulator (`ticketing-gateways` 540038860), and shown on real processes by a model-run test of consensus.

**Effect.** Clients waited up to 23 s beside a healthy standby.

**Cause.** Each return of a gateway sends a probe without asking for a token, and the deficit had no bound. The next probe of a waiting client was due only after its refill.

**Fix.** The deficit ends at the bucket and its reserve, in Go and TypeScript.

**Tests.** `TestProbesWithoutATokenPostponeNoLaterProbe`, `hedging.test.ts`. **Cost.** None.
