# 582: A state transfer over a slow link restarted for ever

Found by a model-run test of consensus and storage. At 40 Mbit/s a backup received 285 MiB of a 33 MiB checkpoint without
finishing.

**Cause.** Resent requests queued duplicate responses, which did not count as progress.

**Fix.** Every response of the source counts as progress. A timeout doubles the timeouts and halves the requests in flight. That
alone still piled up duplicates at 3 s per response, so a needless resend does the same.

**Cost.** After such a backoff a live but silent source is left later, after at most 64 s.

**Test.** `TestStateTransferEndsOnASlowLink` fails without the fix. On real processes it caught up in 20 s, with no abandoned attempt.
