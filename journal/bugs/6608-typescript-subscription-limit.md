# N-clients-3: a TypeScript subscription ended at status 429

**Found by** a model-run test of the clients and the library.

**Symptom.** With `--max-streams 1`, a reconnection failed while the node still counted the dead stream.

**Cause.** Only `fetchJson` had the pause.

**Fix.** The subscription pauses too, within `requestTimeoutMs`. The comparison of the clients also showed that `HttpClient` ignored `clusterId`, which it now sends.

**Test.** `subscription.test.ts`.

**Cost.** None.
