# 490: The promise check for the event log and resumed connections

A repetition of [entry 340](340-promise-check.md) by a model (Claude) whose only product code is the fix below.

| Promise | Check |
| --- | --- |
| P1 to P5 for appends, through Go and HTTP, and on every replica's feed | The existing checks and faults |
| An append returns the offsets at which it is read, also under a repeated key | `results`, `idempotency_key` |
| Its bytes are unchanged and its offsets consecutive; the sequence has no gap | `feed_content`, `sequence` |
| A read without `follow` includes every earlier acknowledgement | `feed_end` |
| A ticket admits no revoked credential, and a stale ticket loses no request | `access`, in `resumption` |

Each fails on a corrupted record. Hedging and sealed restarts already had faults. Classes, allocations and channels remain unchecked.

## A defect

`resumption` failed on its first run: a client whose credential had lost its role got no `ErrAccessDenied` in 58 s. Nothing was applied.
The gateway sent the error frame and the close flag in two packets. Where the second overtook the first, the client saw only EOF, and it
stops only if most attempts are refused. They now share a packet. Of 40 clients on a lossy, reordering path, 25 got the error within 10 s
before, and all within 3 s afterwards. `TestLastOutputAndCloseShareAPacket` fails without the fix.

## `spooled_catch_up`

The scenario depends on the rate of its flood. It passed at 10 MiB/s. At 3.3 MiB/s it was still waiting after 58 s, and a variant
showed that the backup had closed its gap by repair alone, which is correct.

That variant doubled the backup's downtime after each such round. It did not reach the spool with 5, 10, 20 or 40 s, and its retries made it
less strict, so it was withdrawn. The scenario is unchanged. A replacement must delay repair without delaying live prepares, and the proxy
cannot tell them apart.

## Runs

Each had 35 s of random faults, and no violation. Seeds 491 and 492 ran before the fix.

| Application | Seed | Replicas | TLS | Faults | Acknowledged |
| --- | --- | --- | --- | --- | --- |
| Event log | 491 | 3 | Yes | 12 | 55,532 |
| Event log | 492 | 5 | No | 10 | 48,338 |
| Event log | 493 | 6 | Yes | 5 | 39,417 |
| Ticketing | 494 | 3 | Yes | 13 | 67,482 |
| Ticketing | 495 | 5 | No | 14 | 75,280 |
| Ticketing | 496 | 6 | Yes | 10 | 39,247 |
