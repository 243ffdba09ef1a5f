# 834: Open stalls, and memory after an overload

Model-run reviews found these by reading. They are open, and no fix was tried, because the round's time ran out.

| Bug | Cause or obstacle | Test |
| --- | --- | --- |
| A primary that is slow only toward the gateways stays | Gateways report no latency to the replicas. | `TestKnownBugPrimaryThatIsSlowOnlyTowardTheGatewaysStays` |
| A snapshot after an overload can exceed the soak's 2 GiB | Freed pages of the reply cache stay resident. The test shows only that cause, not the total. | `TestKnownBugReplyCacheStaysResidentAfterAnOverload` |
