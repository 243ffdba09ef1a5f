# 771: A stalled stream connection was never detected

Found by a model-run test of the change feed. A proxy stopped forwarding one connection, and `tail --follow` waited for
ever, since the status calls still succeeded.

The monitor now reconnects if the replica has the next op and no block arrives for 2.5 s. That timeout doubles each
time, so a slow link still makes progress. A first version ignored the wait for the response, which a replay may
prolong; the status now says whether the replica is working on the request. Heartbeats were rejected because replicas of
2c04144 send none.

`TestSilentConnectionIsReplaced` failed before the fix, and `TestRequestIsRepeatedOnlyIfTheReplicaIsNotWorkingOnIt`
covers the response. The original case prints 40 of 40 events.
