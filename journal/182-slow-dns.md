# Slow DNS

## Problem

A lookup takes 5 s whenever a machine's first name server is down. Each caller had it inside a shorter timeout, and discarded it at that timeout: 2 s for a status call, 1 s for a poll of the change feed, 2 and 3 s for the links between nodes, 3 s in the TypeScript client. No attempt could ever succeed, so a restarted node would not have rejoined either. The errors said "context deadline exceeded". Nodes dialed only the first address of a name, and the Go client, whose dial has no deadline to divide, never got past a first address that drops packets.

## Options

| Option | Result |
| --- | --- |
| Longer timeouts | They detect paused nodes, and failover would slow down with them. |
| Start the timeout after the lookup | Each reconnection pays 5 s again, and one name that never resolves blocks a client that has working ones. Used only for the first lookup of `status` and of the TypeScript client. |
| **The lookup outlives its attempt, and its result is kept** | Chosen (`internal/resolver`). Each dial starts a new lookup and waits 100 ms for it, then uses the previous result. With fast DNS a moved address therefore takes effect at once, as before, and no TTL is needed. |

A stale address is harmless, because the certificate and the cluster ID are checked. "No such host" deletes it.

With a 5 s name server, `status`, `backup` and `tail` take 5.15 s and `lookup` 5.3 s. `bootstrap` first took 15.5 s, because it calls one replica after the other; the admin client now starts all lookups when it is created. The Go client does that only once a lookup has taken 250 ms, so that 60,000 clients of 48 gateways do not send 2.9 million queries at their start.

The event loop owns its sockets. Rather than a second implementation of parallel attempts in its state machine, a name with several addresses is raced by `net.Dialer` off the loop, and the loop dials the winner. That costs one empty connection, and nothing for a name with one address.

A lookup that exceeds the `timeout` and `attempts` of `resolv.conf` still fails, with a message that names DNS.

## Tests

`TestClusterWorksWithSlowDNSAndAnUnusedFirstAddress` runs nodes and commands against a name server of its own. Also `TestResultsOfASlowNameServer`, `TestEveryAddressIsTried` and `clients/typescript/test/resolver.test.ts`.
