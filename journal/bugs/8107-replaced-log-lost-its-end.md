# 8107: A replaced log counted as complete after it had lost its end (CORE7)

**Found by** a model-run test of the core.

**Symptom.** The last record of a replaced voter became corrupt. `tail --lost` omitted that sale, and exited with 0.

**Cause.** A replica deletes its watermark when it stops voting, and kept only that it had had one. A corrupt last record looks like a torn write.

**Fix.** It also stores the end of its synced log. A shorter log counts for nothing.

**Test.** `TestReplacedLogThatHasLostItsEndProvesNothing`.

**Cost.** 32 bytes of metadata.

**A changed test.** `TestEachAcknowledgedHoldIsKeptOrListedAsLost` started the rebooted replicas together, and expected that they count only with
`--no-old-disk`. On an idle machine they verified each other before they heard of the fork, and rightly counted. It now starts each after the previous one has stopped voting.
