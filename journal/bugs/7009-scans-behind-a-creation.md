# 7009: Scans behind a creation at another gateway count as cheap (K36, open)

3082 has the cause and three options.

**Failed attempt.** The gateway weighed every scan as if its section were large, which needs no knowledge of a creation. The test of the bug then passed.
But a connection got 1 of 10 scans of a *small* section in flight (`TestFirstScanOfALargeSectionIsAloneInFlight`), and light HTTP requests began to wait
(`TestHeavySubmissionsWaitAndLightOnesPass`). That delays every sale in each second, to avoid one delay per creation. It was not kept.

**Still to try.** The gateway announces the section's bit through the primary, and holds the creation until its status has it (3082).

**Test.** `TestKnownBugScansBehindACreationAtAnotherGatewayAreUnweighted`.
