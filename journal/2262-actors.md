# 2262: The log records the actor

**Problem.** Nobody could tell who had refunded a ticket, and no limit of a credential held across gateways. Replicas may have different
registries, so execution cannot read one.

## Limits

| Option | Verdict |
| --- | --- |
| A logged policy | The registry changes without a majority, so gateways would overwrite each other's copies, or need versions and a repair. |
| Limits in every batch | 12 more bytes for everybody |
| The same, only in a pack that has a limited batch | Chosen. The builder widens its trailer when it meets one. |

Execution keeps only counts. A credential without limits costs 4 bytes per batch, one probe of a table, and 4 bytes per reservation. Held seats
are counted only under a limit, so seats from before it do not count. While any are counted, the end of each hold reads one more array.

A gateway does not know the rules version before its first status. Omitting the actor until then would lose the first requests of each start.
It therefore always encodes actors, and rewrites a pack without them as it sends it to a cluster that has not started rules version 4.

A compacted reservation keeps its creator only if that was restricted to its own reservations. Keeping all would make an abandoned order
take four records instead of three.

## The feed

A change has 128 bytes, of which a consumer of version 0.4 ignores 19. The operation ID takes 16. Three names need up to 96.

| Option | Verdict |
| --- | --- |
| The 32 bytes of a result beside each record | No room for the credential, and a quarter more to copy and hash on the apply thread |
| Records that define names | Old consumers would show them, and a resumed stream would lack them. |
| The credential's ID, resolved by the registry | A restored cluster has another registry. |
| Numbers, resolved by a read of the state | Such a read needs a primary, and the feed does not. |
| Numbers, resolved from a copy of the names that the replica publishes | Chosen. A subscription asks once per name. |

The names are replicated state, and a ring keeps the class names of deleted shows. The first version read the show's ID after its entry
was cleared; a test with a restart found that.

An event log has no spare bytes in its records, so the credential's number is in each result. The names are resolved in the same way.
