# Three latency bounds of the datagram transport are missed (open; part of K31)

- **Found by:** a model-run audit of the tests, which had been fitted to the results.
- **Symptom,** in the deterministic model:

| Case | p99 | Bound | Expected-to-fail test |
| --- | --- | --- | --- |
| 3 times the load on a gateway that was 60% busy | 1.64 to 1.75 s | 500 ms | `TestKnownBugThreefoldOverloadExceedsItsLatencyBound` |
| 1% loss | 16.5 to 17.3 ms | 12 ms | `TestKnownBugRandomLossCostsMoreThanOneRoundTrip` |
| 1% loss at a lagging gateway | 116.3 ms | 102 ms | `TestKnownBugProbeJitterDelaysRecoveryAtABusyServer` |

- **Cause:** the third is the deliberate jitter of probes. The others are not traced.
- **Fix:** none was tried. No request is lost or answered wrongly. The looser bounds stay as tests against a further regression.
