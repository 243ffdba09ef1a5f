# 7504: A log repair or a state transfer never ended on a congested link (V8)

Found by a model-run test of consensus. [6050](6050-repair-collapses-on-a-slow-link.md) has the effect and the first attempts.

**Cause.** Each timeout or silence of a source repeated all eight repair requests, behind the queued responses. An abandoned state transfer discarded its chunks.

**Fix.** After a timeout the repair repeats one request. If an earlier response arrives first, the other requests count as pending again, and the timeout follows the
measured delay. With a backoff, each response restarts the timeouts, and only a closed link or a restart ends a request early. The next state transfer verifies and
reuses the chunks of an abandoned one.

**Failed attempt.** Keeping the requests while no peer answers, without the single repetition, sent each range three times: the sources fall silent at different times.
A single repetition with the first timeout passed in the simulator, but real processes had 21 of 111 ops after 141 s: the first response takes 11 s there.
With a doubled timeout for each repetition, which no silence ends, 2 of 2 runs finished, in 40 and 47 s.

**Tests.** `TestLogRepairEndsOnACongestedLink`, `TestStateTransferEndsOnALinkWithLongStalls`, `TestInstallReusesTheIntactChunksOfAnAbortedOne`.

**Cost.** One round trip with a single request after a source fails. After a late response, a source that is cut off is left only at the timeout.
