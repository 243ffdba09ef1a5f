# 6051: A state transfer never ended on a slow link that drops packets (M11)

Found by a model-run test of the members.

**Effect.** A standby behind 4 Mbit/s abandoned 13 attempts in 130 s.

**Cause.** The responses delayed the heartbeats of their source, and a short silence ended the attempt. It also resent 8 requests twice a second until
the first response, which took 6 s.

**Fix.** A source that is live again within 2 s raises the backoff, and each step lets a source be silent for longer. That alone left the resends, so
an attempt also starts with one request, and adds one for each response that precedes a resend.

**Tests.** `TestStateTransferEndsOnALinkThatDelaysTheHeartbeats`.

**Cost.** Three more round trips per transfer. An abandoned attempt still discards its chunks.
