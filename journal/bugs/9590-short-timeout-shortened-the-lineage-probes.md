# 9590: A short timeout made Python and Java leave a running cluster, or never follow a restore (TF1, TF2)

Found by a model-run test of the clients.

**Effect.** With a timeout of 1 s and a round trip of 120 ms, clients moved to a restored cluster while the original ran, or never reached one whose original had stopped.

**Cause.** Each probe of the lineage had a share of the call's remaining time, and a slower node counted as silent. The fix of 9402 started that check more often.

**Fix.** The check runs beside the calls, which share it and wait for at most half of their time. It asks the refusing node, then all others concurrently, each with a silence timeout of at least 4 s.
Python abandons a check during which its event loop or process was paused for 1 s, since the probe of a running node may then have timed out.
It also repeats a probe whose connection was closed, since that may have been a pooled one.

**Tests.** `TestShortTimeoutKeepsAClientAtItsSlowCluster`, `TestShortTimeoutFollowsASlowRestoredCluster`, `test_lineage.py`.

**Cost.** One thread or asyncio task per address during a check. Python's calls poll for its end every 10 ms.
