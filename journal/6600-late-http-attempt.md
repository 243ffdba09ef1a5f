# D9 (K46): an abandoned HTTP attempt applied after the next call

**Found by** the clients' author (3151), and shown on real processes by a model-run test.

**Symptom.** A gateway froze for a second with a hold in its socket. The Python client repeated the hold elsewhere and got `seat_held`. After the client's next call, the first attempt held the seat.

**Cause.** An HTTP write has no session of its caller, so nothing in the log could stop a late copy.

**Fix.** Each write carries the client's random fencing token, which execution only looks up in the key table. If a call ends while one of its
attempts may still apply, the next call first logs the token as a key, and fails if it cannot. The client then draws a new token. One token per
client, and not per attempt, means that at most one fence is ever pending. Concurrent calls whose token was fenced get `fenced` and repeat.

The check travels as a close of session 0 before the write. Earlier releases already execute that as a batch without effect, so a gateway needs
no negotiation, and the pack format stays. Rules version 5 gives it its meaning. The key table belongs to the stage after the admission to a
session, so a fenced write gets zero results instead of a status.

| Rejected option | Reason |
| --- | --- |
| A key on every write | 6,300 holds per second for the whole cluster |
| A deadline in logged time from the client, and a wait for it | 3 to 4 s per failover, and short deadlines split the packs |
| A session per concurrent call | Idle connections would use `max_sessions` |
| A fence only after an unknown outcome | It would rely on every success being recognized as a redelivery |

**Test.** `TestAbandonedAttemptNeverAppliesAfterTheNextCall`, `TestCallIsNotSentUntilTheFenceIsLogged`, `TestFenceStopsOnlyTheNewWritesOfItsToken`.

**Cost.** One more pack entry (20 to 35 bytes) and a key lookup per write of these clients. One commit and one key after a call with an abandoned attempt. While a credential is at its `max_keys`, such a client's calls fail as not applied. Callers that send no token stay unordered.
