# 6021: The only sink exited as fenced after a failover of the database (F3)

Found by a model-run test of the feed and the sink.

**Effect.** A standby that lacked the sink's claim made it exit with status 3, after which it must not be restarted.

**Cause.** Any other token counted as that of a later sink.

**Fix.** A claim has a generation, and a sink repeats its claim if the stored one is lower. A plain counter was rejected: after two lost claims, a new
sink would get a lower number than the one that it replaces. So the generation is at least the database's time.
At first only a new connection compared the generations, and a model-run test of the fix showed that one to a pooler outlasts the failover.

**Tests.** `TestLostClaimIsRepeatedUnlessALaterSinkHasStarted`.

**Cost.** Two columns in the table `sink`. A sink of 0.5 ignores them.
