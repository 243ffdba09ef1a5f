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

## After the 503 of a stopping node

- **Cause:** a stopping node gave up a write after 3 s, while its transmitted pack could apply for 10 s.
- **Fix:** the node withholds that 503 until the write's deadline. A write that it submits during the stop has a timeout of 4 s.
- **Cost:** a stop during an outage lasts until 10 s after the last write, about 7 s longer. The seal and the archive precede that wait.
- **Test:** on real processes `TestWriteDoesNotApplyAfterTheResponseOfAStoppingNode` failed before, with both holds applied.

## Why it stays open

No fix is possible for a caller that moves on without a response, after its own timeout or a lost connection
(`TestKnownBugAbandonedWriteAppliesAfterTheNextOne`). In one run a caller's hold is delayed, it gives up, its FIN is lost, and it sends a
release to another node. In the other it still waits, and a second process with the same credential sends that release. The cluster receives
the same bytes at the same times. It must drop the hold in the first run, and apply it in the second, because HTTP requests share no session.
