# 1000: An HTTP write applied after its 504

- **Found by:** a model-run review of the known issues (entry 667).
- **Symptom:** a hold got 504, its caller's release found nothing, and the hold then applied.
- **Cause:** the timeout is 10 s, but the deadline of every pack was 30 s.
- **Fix:** a submitted batch carries the time for which its sender still waits, and its pack's deadline lies within that time. Logged time
  advances with real time, so a request after the 504 is logged after that deadline.
- **Cost:** a write that is logged more than 8 to 9 s after its arrival now fails, and one whose lookups take over 7 s is not sent. HTTP and
  binary requests no longer share packs, so a gateway with both sends more packs (entry 1163). No format changes.
- **Test:** on real processes `TestWriteDoesNotApplyAfterItsTimeoutResponse` failed before, with both holds applied.
  `TestDeadlineOfASubmittedWriteIsWithinItsTimeout` and `TestWriteIsNotSentShortlyBeforeItsTimeout` cover the parts.

## Why it stays open

A caller can move on before the node's timeout: after its own timeout, a lost connection, or the 503 of a stopping node
(`TestKnownBugAbandonedWriteAppliesAfterTheNextOne`). In one run a caller's hold is delayed, it gives up, its FIN is lost, and it sends a
release to another node. In the other it still waits, and a second process with the same credential sends that release. The cluster receives
the same bytes at the same times. It must drop the hold in the first run, and apply it in the second, because HTTP requests share no session.

That proof does not cover the 503 of a stopping node. One fix is left there, and was not tried: the node could withhold it until the
write's deadline has passed, which would lengthen a stop during an outage to 10 s.
