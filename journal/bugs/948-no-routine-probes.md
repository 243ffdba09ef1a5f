# 948: No routine probe while the preferred gateway was down

In a model-run check of [830](830-slow-return.md), none of the 33 idle clients of a killed gateway sent a ping in 90 s. With 2c04144 each did.

**Cause.** A check that dialed sent no probe, and since 830 every check dialed.

**Fix.** In both clients, a check that dials the preferred gateway probes too.

**Cost.** One more probe per return.

**Tests.** `TestChecksProbeWhileThePreferredGatewayIsDown` fails without the fix. In a rerun each client sent at least 8 pings.
