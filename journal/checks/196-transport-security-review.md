# Security review of the record layer, datagrams and standby connections

A reviewer who wrote none of the code read it against RFC 8446 and the source of crypto/tls in Go 1.26.8.
No cryptographic defect was found. The findings concern datagrams without TLS, and resets.

## Fixed

| Finding | Fix | Test |
| --- | --- | --- |
| Without TLS, a datagram connection followed any port of the client's host. Another local user needed only the 32 random bits of its ID, and a correct guess was recognizable because it got no reset. That bypassed `owner_only`, which checks only TCP. (By estimate, 36 minutes on average at a million packets/s.) | Without encryption the first packet fixes the port. A source that is not accepted gets the same reset as an unknown ID, so a client whose NAT address changes also reconnects at once. | `TestOnlyAnEncryptedConnectionChangesItsPort`, `TestPacketFromAnotherHostGetsAReset` |
| Without TLS, the default client sent plaintext UDP to the address of its TCP peer. Behind an SSH tunnel or a transparent proxy, that leaves the protected path, and whoever binds that UDP port can answer as the gateway. | Without TLS the default is TCP. | `TestDefaultTransportSendsNoUnencryptedDatagrams` |
| A packet with the forged source of a service that answers everything (chargen) would start an endless exchange of resets and answers. | No reset to a port below 1024. | `TestSystemPortGetsNoReset` |
| A second `Upgrade` of a connection would have had no key. The gateway's handler prevented it, but the transport did not. | `Upgrade` refuses it. | `TestSecondUpgradeIsRefused` |

Requiring the first port with TLS too was rejected: the tag already identifies the client, and NAT changes ports.

## Checked and sound

**Record layer.**
- The secrets come from a key log writer per handshake and stay in memory. A missing one fails the handshake.
- The handshake reads one record at a time, so crypto/tls buffers nothing behind Finished, and it refuses
  handshake bytes that follow Finished in the same record. It accepts no early data.
- Session tickets advance the output sequence number, in the first flight and after a client certificate. Only
  a record that the application key has sealed can advance it.
- Labels, nonces and associated data follow sections 5.2, 5.3 and 7.1 to 7.3. The key changes after 2^24 records.
  Key updates must end their record, and any number of requests gets one response, so they queue no output.
- Record sizes, padding, empty records, interleaved messages, unprotected records and unknown types are checked.
  At most 32 consecutive records carry no data, a partial message has at most 64 KiB, and every error closes.
- TLS 1.2 is refused whatever the configuration says, and an unknown suite fails the handshake.

**Datagrams.**
- Each TLS connection exports its own key. The nonce has the direction, a retransmission has a new number, and
  sending stops at 2^27. A client that has TLS never continues without the key.
- A replayed, reflected or modified packet changes no state, including the peer's address.
- Data goes only to the host of the TCP handshake. The answer to a path probe is no larger than the probe.
- The fallback makes a new connection with the same TLS configuration and a new hello. The sweep revokes
  clients on either transport.
- Before its hello, a connection counts against `max_unauthenticated_count` and `hello_timeout`. The window bounds
  its input, and unsent output pauses it.
- Every lost connection marks the transmitted requests as possibly applied, and they are resent under the same
  identity. So a fallback or a forged reset causes neither a wrong "not applied" nor a duplicate.

**Standby connections and learned gateways.**
- The Go client learns addresses only if TLS verifies a fixed server name, or there is no TLS and so no token. The
  TypeScript client always verifies the fixed name. The hello follows the handshake.
- A client learns at most 2,048 addresses. A gateway holds a fixed amount of state per standby connection, counts it
  against the same limits and checks its revocation.
- A change of the active connection marks requests like a lost connection, and refusals on the standby are ignored.

## Remaining

- A reset is not authenticated. Whoever sees a packet can force a reconnection, as with TCP.
- The end of a TCP stream without close_notify is reported as `io.EOF`, also inside a record. Frames have lengths, and
  no handler takes the end of a stream as a confirmation.
- A peer without a credential can set *loss seen* and so turn on early probes for the clients of one loop. That
  costs packets, and stops when the loop's input waits 4 ms.
- With UDP selected explicitly and no TLS, another local user can bind the port of a killed client and search for its
  connection ID until the gateway's idle timeout.
