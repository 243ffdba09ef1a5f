# 9631: An `AsyncClient` with a paused event loop never follows a restore (R1, open)

Found by a model-run test of the fix of 9590, which caused it.

**Effect.** Beside a silent earlier gateway, every call fails if the loop runs only during calls of 1 or 2 s, with over 1 s between them. A call with a timeout of 5 s or more can follow.

**Cause.** A pause of over 1 s discards the check of the lineage, which needs 4 s.

**No fix was attempted.** Adding up the silence of several interrupted probes would take a slow node for a stopped one, which is 9590 again and worse than failed calls.
Probes on threads would be safe, but need the blocking transport inside the asyncio client.

**Test.** `TestKnownBugPausedEventLoopNeverFollowsARestore`.
