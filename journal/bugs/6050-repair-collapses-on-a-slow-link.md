# 6050: Log repair collapses on a slow link that drops packets (V8; open)

Found by a model-run test of consensus.

**Effect.** A backup behind 4 Mbit/s has fetched 15 of 100 ops after 140 s and 70 MB.

**Cause.** The responses delay the heartbeats of their source, and each such silence drops all requests without a backoff. Each repetition queues the
same ranges again.

**Fix.** None yet. Raising the backoff at a late response changed nothing: that arrives after 8 s, when the queues hold two minutes of duplicates. The
rule of [6051](6051-transfer-never-ended-on-a-slow-link.md) finished in one of two runs, with six times the bytes, and raised the longest stall of
`TestQuorumsOfRepeatedViewChangesServeWithoutARollback` to 800 ms, so it was not kept. Not tried: the source drops a request whose range is still in
its send queue, which costs no latency.

**Tests.** The README names the expected-to-fail test.

**Cost.** None.
