# 475: A trial of the library

A model-run trial used only `go doc -all` of the public packages. In a separate module it built named leases with
fencing tokens and expiry, tested them with `StartCluster` and `Simulate`, and ran three encrypted replicas: a client,
the feed across a killed primary, the status, a backup, a restore and a new rules version. All of that worked at the
first attempt. It then made a beginner's mistakes. The restarts in rows 2 to 4 were run later, with the same binaries.

## Silent wrong results

| Mistake | Outcome | Fix |
| --- | --- | --- |
| Two fields of an element swapped, on old data | Owner 7 with token 1 became owner 1 with token 7. A changed length was accepted too. | Checkpoints record the layouts, and every loader compares them. |
| A write through the pointer from `Get` | After a restart of all replicas, token 1 was issued twice, with a healthy status. `Simulate` found it. | `Get` returns a copy. `GetRange` still aliases, because ticketing's hot path needs that. |
| A changed rule without a new version | After a restart of all replicas, the acknowledged token 3 was 12 in the state and 30 in the feed, with a healthy status. No test could find it. | `packlogtest.CheckRecordedLog`. A running cluster still does not detect it. |
| A counter outside the store | Token 1 was issued twice. `Simulate` found it. | Only the guide. A running cluster does not detect it if all replicas restart from one checkpoint. |

Detection of a changed rule at run time needs the digest of the results in the log, so that a replay can compare it.
That changes the prepare format, and was not built.

### Where the layouts are stored

| Option | Verdict |
| --- | --- |
| A file in the data directory | Backups, archives and state transfers would each need a copy. Not built. |
| A hash of the types, inside the state hash | Without field names it misses the swap. With them, a rename or an added array makes replicas differ during a rolling upgrade. Not built. |
| A list of fields in reserved array 118, outside the state hash | Chosen. It travels with every checkpoint, names the field, and allows renames and the use of blank fields. |

An array that is all zero in the checkpoint may change freely. Ticketing has no array 118, because released builds
must load its checkpoints. Without the comparison, `TestChangedLayoutIsRefused` fails because the restore succeeds.
With the array inside the state hash, `TestCompatibleLayoutsHaveEqualStateHashes` fails because the upgraded replica
stops.

## Other obstacles

| Obstacle | Fix |
| --- | --- |
| Lookup by key needed a hash table with tombstones, and expiry a derived index that `ReloadState` rebuilds | `statestore.Map`, and `examples/leases` |
| "element type ... is empty, or contains a pointer or implicit padding" named no field | The message names the field, and the replacement type or the padding to add |
| "array ID 1 is in use or maxLength 1024 is negative" | One message for each cause |
| No text said how to read the state, how `ApplyBatch` gets the time, or why the status shows version 0 as "2" | Package documentation |
| `logclient.Config` said that only `Addresses` is required, but an empty `Application` means ticketing | Corrected |

The messages for map order, `time.Now`, a write in `NewStateMachine` and a wrong application name were exact. A panic
on an invalid event stopped the cluster and named the op, and a corrected build continued.

`Map` is an AVL tree in one array. A hash table would be faster, but its seed must be equal on all replicas, so clients
could choose colliding keys, and it would touch its whole capacity. A sorted map also serves as the expiry queue. One
run of `BenchmarkMap` on a busy machine, with 8-byte keys:

| Entries | `Get` | `Delete` and `Set` |
| --- | --- | --- |
| 1,000 | 0.14 µs | 1.0 µs |
| 1,000,000 | 2.0 µs | 5.0 µs |
