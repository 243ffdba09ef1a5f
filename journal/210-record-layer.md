# 210: A TLS record layer

## Problem

TLS cost 2 to 5 µs per request on each side, of which 1.2 were the cipher. The rest was cache misses and copies inside
`crypto/tls`, even with the prefetching by reflection of [052](052-gateway-cpu.md), which had rejected this change.

## Design

`crypto/tls` does the handshake and is then dropped. `tls_records.go` opens records from the read buffer straight into the
plaintext buffer, and seals them in place in the output buffer. `tls_keys.go` derives the keys.

| Question | Answer |
| --- | --- |
| The traffic secrets | A `KeyLogWriter` per handshake, which keeps two lines in memory. A missing secret fails the handshake. |
| The first input sequence number | 0. The handshake gets its input one record at a time, so it never holds application data. |
| The first output sequence number | A server's handshake has sealed a ticket with the application key. Every record that it wrote is tried with that key, and each that opens advances the number. Assuming one ticket would reuse a nonce if a Go release sent two. |
| Resumption | The key log needs a clone of the configuration, and a clone draws its own ticket keys. So it wraps tickets with the original's. Dialed connections discard tickets, as they did without a session cache. |
| Key updates | Sent after 2^24 records, which `crypto/tls` never does. A requested one precedes the next data, so a flood of requests queues no output. |
| Alerts | A refused record gets its fatal alert. A close after complete output now sends `close_notify`. An end of stream without it is still `io.EOF`, since every message is framed. |
| ChaCha20 | Clients without AES instructions negotiate it. It is why `golang.org/x/crypto` is a dependency. |

## Gain

Null server, 12,000 clients, 80,000 requests/s, three loops; µs per request, two alternating rounds.

| | Gateway | Generator |
| --- | --- | --- |
| `crypto/tls` | 24.7, 20.7 | 26.2, 22.2 |
| Record layer | 22.9, 19.1 | 21.7, 18.5 |
| No TLS | 21.2, 21.6 | 20.0, 19.9 |

The gateway gains 1.7 µs and the generator 4.1. What remains is +1.7 and -2.5 µs at the gateway: these runs cannot resolve 1 µs.
A profile of `pipelined` can. Sealing and opening take a gateway about 0.8 µs per request with its three links, the generator
0.8 and a replica 0.1. Most of that is AES-GCM, which Go runs at 1.2 to 2.7 GB/s here.

Not built: AES-GCM with 512-bit instructions. It could save 1 µs of the 13 that a pipelined request costs the whole machine, on none
of the threads that bound the rate ([212](212-pipelined-rate.md)), and would be a cipher of our own in assembly.

## Checking

`TestRecordsWithEveryContent`, `TestReplayedReflectedAndUnprotectedRecordsAreRefused`, `TestKeyIsUpdatedAtItsUsageLimit`,
`FuzzModifiedCiphertext` and `FuzzAuthenticRecords` test the layer. `tls_peers_test.go` has `crypto/tls` as client and as server, and
`openssl s_client` with each suite, padding and key updates. By hand, Java echoed with each suite and a key update every 64 KiB,
and Node.js with 700-byte records and a resumed session.
