# 065: A second client as a test of the protocol document

## Problem

Only the Go implementation had been checked against `docs/reference/protocol.md`, by those who wrote both. The TypeScript client
was written from `docs/`, the vectors and the command's help, without the Go client, gateway or wire source. The only Go
file read was the tutorial's test, in order to extend it.

## Result

No byte layout, code or checksum was wrong. The vector tests and the tests against real clusters passed on their first
run. Every defect was in the rules of behavior. Those marked * were settled by sending frames to a running gateway.

| Defect | Change |
|---|---|
| The 5 s fallback said "rewind", and a rewind is ignored while a copy awaits a reply, which is exactly the fallback's case. | The row states its own action. |
| "Ignore a refusal with another epoch" leaves the dropped copy counted as awaiting a reply, so a later gap is ignored until the fallback. | Such a refusal moves nothing, but still covers its copies. |
| Counting copies needs one reply per copy, which was not promised. * | Stated. |
| The cursor after an abandoned lowest request, and the first epoch, were undefined. | Stated. |
| Nothing said to send the welcome's cluster ID on resumption. | Stated. |
| "Open a new session" did not mention the new connection and the restart at sequence 1. | Stated. |
| Whether a ping always gets a pong, and how a failed refresh shows. The keep-alive rule also had no restart condition. * | The pong comes first and confirms nothing; error 6 follows. |
| No timeout covered the TCP and TLS handshakes. | Added. |
| What a plaintext client sees at a TLS gateway. * | A close without an error frame, so the client's message suggests a credential. |
| Whether a reply without results must be verified. | It need not be. |
| The status of `lookup_reservation` beyond the count, and a pool ticket's number after a transfer. * | Stated. |
| The vectors give the keep-alive interval and the outage in µs, while the frames encode ms; labels appear as `UserData`; an exchange's epoch and lowest sequence were implicit. | Stated. |
| `sessions.md` said to report `malformed`, and `protocol.md` to resend. | Both say to resend. |

## What the tests missed

The random test of the window caught two of four deliberate defects. It missed the old-epoch refusal above, and treating
a `gap` as proof of "not applied" (journal 061). Each now has a scripted test. The real gateway applies backpressure
instead of refusing, so refusals are tested only against scripted gateways.
