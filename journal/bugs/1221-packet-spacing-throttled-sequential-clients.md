# 1221: Packet spacing throttled clients with one request in flight

- **Found by:** a model-run test of the fix of [708](708-datagram-latency-bounds.md), which had caused it. No release has it.
- **Symptom:** 200 UDP clients of `packlog bench` sent 10 requests/s each, one at a time. Each sync took 15 ms longer, and the gateway was
  paused for 40 of every 120 ms. The p99 was 148 ms before that fix, and 1,072 and 1,240 ms after it. Without the pauses it was 92 ms.
- **Cause:** each request waited up to 200 ms for others to join its packet, although such a client has no other. The estimate of the
  queueing delay also includes slow commits.
- **Fix:** a client spaces its packets only for a second after a write that followed unacknowledged output.
- **Cost:** none measured. That of 708 remains: with 8 requests in flight, the same case has a p99 of 226 ms instead of 80.
- **Test:** `TestOnlyPipeliningClientsSpaceTheirPackets` failed without the fix. `TestThreefoldOverloadMeetsItsLatencyBound` passes unchanged.
- **Rerun:** the p99 was 154 and 155 ms.
