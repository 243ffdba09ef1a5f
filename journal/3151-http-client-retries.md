# Retries and failover of the HTTP clients

**Problem.** A caller of the HTTP API had to choose between a timeout above the server's 10 s, which made a frozen gateway cost 12 s, and a
shorter one, which abandons writes that can apply later. The clients must leave a node within a second, and still report true outcomes.

## The late copy

The cluster recognizes the redelivery of a sale that has applied, but a rejection leaves no record. On a real cluster:

1. Order A holds a seat, and gateway 0 freezes with order B's hold of that seat in its socket.
2. After 0.5 s the client repeats B's hold through gateway 1, and gets `seat_held`.
3. A releases the seat, and gateway 0 resumes. **B now holds the seat.**

So a client that reports the last attempt's rejection as "not applied" gives a wrong answer and strands the seat.

| Option | Result |
| --- | --- |
| A key on every write | Every rejection is final. But the default table takes 6,300 keyed holds/s for the whole cluster, which one Java process exceeds. Not built. |
| A key on repetitions only | Useless: the abandoned first copy has none. |
| Cancel the order inside the client | `release_reservation` also frees the order's other seats, which only the application may decide. |
| **Report the outcome as unknown, with the status as its code** | Chosen. With a cancellation after step 2, the seat was free after step 3. In the sell-out test it concerns 1 to 5 orders per client, although the gateway freezes during the last seats. |

Administrative events are not recognized: a late `set_sale_state` would undo a later one. They are rare, so they get a random key.

## Leaving a node

The binary clients hedge over a standby connection. A blocking client would need a thread per attempt for that, so these use a timeout of 0.5 s on
silence, and all calls follow the first that leaves. A fixed timeout would never complete a call in a cluster that needs 0.6 s, and each timeout
costs a TLS handshake. Deriving it from recent latencies would follow a gateway that slows gradually, and never leave it. So it doubles only
when several nodes were silent in one call, and lapses after 10 s.

Discovery runs inside one call per minute, so there is no background thread to lose in a `fork` or to leak. Each client returns to a fixed random
gateway; a new draw each minute would reopen all connections.

## Failures

- **Java needed 1.04 s to leave a frozen gateway, Python 0.53 s.** After a timeout, `HttpRequestExecutor` closes the `SSLSocket`, which waits for
  the peer once more. Calling the connection directly, and closing the socket below TLS, gave 0.55 s.
- **The first calls of a new JVM took 2.9 to 3.1 s** in the sell-out test on two busy cores, while it loaded TLS and built the JSON decoders. The constructor now
  does that, by learning the gateways. The slowest call then took 0.8 s.
- After a gateway's restart, each idle connection would cost one attempt and its backoff. A closed connection now discards the node's others.
- A forked Python worker would share its parent's idle connections, and could read another call's result. The pool's key has the process ID.
