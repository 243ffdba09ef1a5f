# The public interface

**Problem.** The executor's state machine had 12 methods with internal types, and the gateway, the feed, restore, the
server and the admin handler imported the ticket code. No other module could use the log.

## Where the types live

`RunReplica` needs the server, which needs the interface's types. Both in the root package is an import cycle.

| Option | Verdict |
| --- | --- |
| Internal types with aliases in the root | `go doc` shows neither fields nor methods. |
| Types in the root, and internal copies with an adapter | Each declaration twice, and the log's own tests could no longer import the ticket code. |
| **The root has only types; `packlognode` runs nodes** | Chosen. The log and every application use the same declarations. |

The first two were rejected on paper. `statestore` had the same conflict: its snapshots and loading moved to
`internal/storage/arraystore`, and the public `Array` is a thin wrapper. The inventory's prefetch wrappers still inline, at
costs 71 and 79 of 80.

A wrong guess: a public alias of the internal `WriteGuard` would be free. The compiler did not inline `IsWritable` from a
package that the inventory imports only indirectly. `statestore` now defines the type. `BenchmarkOnSale` with 60,000
sessions, in ns per applied event, both builds side by side on a busy machine, with equal allocations:

| | Before the interface | With it |
| --- | --- | --- |
| Alias | 100, 102, 104, 108 | 111, 113, 125, 126 |
| Own type | 77, 108, 109, 113 | 83, 100, 104, 114 |

## Decisions

- The optional interfaces are resolved once, when the executor is built.
- Results start as zeros, because a backup reuses one buffer and an unwritten byte would differ between replicas. A
  `BatchCompiler` overwrites them itself, so ticketing does not pay for that.
- The inventory now records changes in the feed's own 128-byte format and hands its buffer over. The default feed appends
  compressed results to a block, behind a flag that ticket blocks never have.
- The application's rules version is the high byte of the existing field, so no format changed. The two bytes are
  compared separately: a build can have later rules of the log and earlier ones of the application.
- A hello names its application behind the upper half of the version field. A flag would have been ignored by an older
  gateway without credentials, which would then have applied foreign events as ticket events.
- The name adds 0 to the configuration hash for ticketing, so existing data directories keep their identity.

**Left coupled.** The ticket HTTP routes take the gateway and the credentials from the concrete type behind `Node`.
`limits.max_seat_count` stays a key of the cluster file, and the status page has the card of a show, hidden for other
applications.
