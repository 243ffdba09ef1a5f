# 586: An idle gateway underestimated a stall of the cluster

Found by `TestSlowClusterCausesNoCopies`, after a change to the checkpoints had shifted its random draws. A pause of all replicas made
8 clients move to one gateway, and send 10 needless copies.

**Cause.** A gateway without a result in the last 50 ms measured the stall from its own first request, and so looked faster.

**Fix.** It measures from the primary's last heartbeat. Over 40 seeds of that scenario the copies fell from 73 to 36.

**Cost.** A nearly idle gateway with a request in flight can report up to 50 ms too much, so a client may move one probe later.

**Test.** That test fails without the fix, and is unchanged. It was not run on real processes.
