# 103: The release review of design, defaults and formats

This review was model-run, by a reviewer that had written none of the code. It read the server side of a request (client
frame, gateway, peer link, packing, execution), the configuration, the listeners, backup and import. The rest was checked
with tools: a duplicate finder, `deadcode`, the linter, and scans for unused fields, equal names and vocabulary. It did not
review the consensus protocol's correctness.

## A stall in best available

A full prepare of searches on a fragmented 50,000-seat section was computed to take 50 ms, against a limit of 20 ms.
`BenchmarkBestAvailablePrepare` has 8,000 events, and the only suitable block is the last. The table has the range of three
alternating runs and two patterns of fragments, on a busy machine.

| Each search is | Before | After |
| --- | --- | --- |
| Released again | 17 to 26 ms | 2.8 to 3.3 ms |
| Rejected by the customer limit | 27 to 45 ms | 2.2 to 2.5 ms |
| In a linked chain that fails | 318 to 342 ms | 4.9 to 6.1 ms |

The computation missed the worst case. A section's first search builds its bitmap, and a failed chain rolled that back, so
the next chain built it again. Two changes, timed together; the first two rows depend only on the second:

1. A chain builds and refreshes its sections' bitmaps before its undo log starts.
2. Each span of 1,024 seats records the quantities for which a search has failed, until a seat in or near it changes. The
   record is written outside the undo log, and reset inside it. This replaces the first free group and the failed quantity
   of a section, which any release discarded.

Exact block lengths per group would need no first scan, but every hold and release would recompute them; not built.
`BenchmarkOnSale` is unchanged within its noise (68 to 69 ns per event before, 63 to 69 after, at 1 million seats).
`TestSearchHintsHideNoBlock` fails if the reset range is too short on either side or the reset is not undone. Its first version
compared every step with the reference model and took 90 s; it now checks the hints against the bitmap.

## Defaults

| Default | Consequence | Now |
| --- | --- | --- |
| `import` opened a new show first, and set aisles and blocked seats last | A blocked seat could be sold during an import, or after an interrupted one | The show is paused until it is complete |
| `backup` without a majority warned and exited with 0 | A scheduled job kept a file that could lack acknowledged requests | An error, unless `--allow-stale` is given |
| Without credentials, the HTTP listeners relied on loopback alone | Through DNS rebinding, a web page could act as the admin of `packlog dev` | They check the `Host` header |

Kept: `accept_datagrams` is on, because its keys come from an authenticated connection. An import into a show that is
already open does not pause it, because that would reject real buyers; the manual says to pause first.

## Formats

`test/formats/testdata/v1` holds a cluster file, a data directory, a backup, an archive, every replica link message and a
change block. The tests load the checkpoint, replay the log from op 1, restore with and without the archive, and compare state
hashes. So they also fix the meaning of old events and the hash of `[limits]`, which would refuse every existing directory as
soon as a key is added. The files take 250 KiB, mostly block padding, and 14 KiB compressed. Not covered: the change feed's
files, the datagram packets and the credential files.

## Design

A request passes each package once, in the order of `docs/internals/architecture.md`. No source file has 400 lines. Planted upward imports
in six packages each fail the linter, which now also keeps test support out of the binary.

| Finding | Action |
| --- | --- |
| Two `ClusterID` types; five format limits written two to four times | One of each |
| The same assertions in about ten test packages | `internal/require` |
| Two slice queues | `internal/fifo`. The load generator keeps its ring, whose next slot it prefetches. |
| Four unsafe byte views in the public `reservation` package | `internal/eventview`. `EncodeResult` stays, for users' fakes of `client.Submitter`. |
| Five unused functions, two used only by their tests, one unused option | Removed, or moved to the tests |
| A dozen names that were metaphors or had no noun (`settle`, `dismissIfDrained`, `wantResults`) | Renamed |
| No test restarted all replicas at new addresses, or one while clients exceed the connection limit | Added; both passed at once |
| `TestPersistentDirectoryKeepsItsData` failed once: a closed local cluster still held its directory lock | The likely cause is a parallel test's child between fork and exec, which shares the descriptor. Close now unlocks explicitly. |
| Defaults in both `config` and the cores' options (`gateway`, `session`, `replica`) | Kept: `config` is below the cores, and the server always passes its values |
