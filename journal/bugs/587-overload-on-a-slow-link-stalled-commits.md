# 587: An overload on a slow link stalled the commits

Found by a model-run test of consensus. Two replicas with 50 Mbit/s between them and 26 MiB of requests in flight committed nothing
for 12 to 22 s at a time, and changed the view up to 21 times in a minute.

**Cause.** Repair repeated each request after 1 s, although its response was only queued, so duplicates filled the link. The primary
also prepared up to 32 MiB, and the link dropped the prepares beyond 16 MiB.

**Fix.** The primary keeps at most 15 MiB of stored prepares uncommitted. That alone still stalled for 28 s. A response to an expired
repair request now doubles the repair timeouts and halves the requests in flight, and 30 s without one undo a step.

**Cost.** At most 15 MiB of stored log commit per round trip. After a backoff, a lost repair request is repeated later, after at most
16 s.

**Test.** `TestOverloadDoesNotOverflowALinkThatTheMajorityNeeds` and `TestRepairOverASlowLinkRepeatsFewRequests` fail without the fix.
In three runs on real processes the longest stall was 0.8 to 2.5 s, with no view change.
