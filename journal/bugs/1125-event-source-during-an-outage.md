# 1125: Server-sent events got 503 while all replicas were down

Found by a model-run test of the clients. An `EventSource` never reconnects after that status.

**Cause.** The subscription failed before the response started, and only a cut-off node had the exception for server-sent events.

**Fix.** A following event stream reports every 503 or 504 of its subscription as a `failure` event after status 200. So does a node at its
limit of streams, which a review of the first version found. Only the unit test ran that case.

**Test.** `TestEventStreamReportsOnlyATemporaryFailureAsAnEvent` failed before the fix. The original case gets 200.
