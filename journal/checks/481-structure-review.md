# 481: Review of the structure

A model-labelled review, by a model that wrote none of the code, against the targets of the library refactoring. It used
searches, a clone detector, `deadcode` and the cited entries. It did not read every file.

| Target | State |
| --- | --- |
| Public state machine, store, client and test packages | Met. `RunReplica` is in `packlognode`, because the log imports the root ([430](../430-public-interface.md)). |
| Directories are subsystems | Met. Log, checkpoints and archive share a package ([442](../442-storage-packages.md)). |
| The log imports no application | Met and linted. It still knows `max_seat_count`, the role `sales`, the seat prediction of the compressor, and the status page's show card, which other applications hide. |
| Applications use the public interface | Not met. Ticketing's HTTP handler asserts `*httpserver.Node`: it rechecks a stream's credential, authenticates without an `http.Request` and queries without a caller, and `packlog.Node` offers none of these. |
| `replica.Replica` and `vsr.Replica` are divided | Met ([445](../445-components-of-a-replica.md), [446](../446-one-health-state.md)). |
| One health state, one preallocator, one client connection type | Met. The datagram timers and the dial policy were not reviewed. |
| One frozen implementation of released rules | Partly. About 16 conditions in 9 files name a rules version, from 32 in 14. |
| Deletions | Refusal frames, link version 1, two settings and the workload decoder are gone. The TLS record layer, delayed output, the plotter, longer forwarding and `storeOrdered` stay ([414](../414-parts-that-stay.md), [446](../446-one-health-state.md)). `LaggingMask` stays for rolling upgrades. |
| Each default is defined once | Now met for the replica and the sessions, by `node/defaults`. Importing `replica` from `config` would have linked it into every client. |
| One cluster launcher | Not met. `localcluster`, `packlogtest`, `test/operations`, `test/promises` and the fixture of `packlognode` each have one. |
| No second gateway in tests | Not met. That of `fakecluster` has 173 lines, and injects five faults per request for which the real one has no hook. |
| One style of binary encoding | Not met. The formats are released, and a rewrite would remove few lines. |
| 120 columns | Now linted. Only TOML struct tags are exempt. |
| No state change in a condition | About 230 `if` statements that spanned lines or changed state in their init statement are divided. `if x, err = f(); err != nil` stays, as do compare-and-swap and five reservations in test support. |
| Standard names, comments that name values | About 70 more comments are rewritten, and `departureCount` is `failbackExponent`. |
| Less code | **Not met.** Go without `_test.go` files has 73,371 lines at 2924e55, 88,723 at d457b04 and about 97,000 now. |

**No deletion was found.** With tests as roots, `deadcode` reports three functions, all public API. Without tests it adds only
public API and test support. The 25 longest clones have at most 23 lines, and are mostly imports, struct declarations,
tests and the independent seat model. The growth is therefore features, and only removing one would reverse it.

Hints in `status` and in errors now name the user's program. Those in the logs and on the status page still say `packlog`.
