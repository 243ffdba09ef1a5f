# 10120: The archive has one package, and the log keeps its uploader

**Problem.** `execution/changefeed` spent about 3,200 of its 6,369 lines on the archive, as methods of `Feed`. `storage/archive` and `storage/backup` imported packages above `storage`.

**Decision.**

| Package | Job |
| --- | --- |
| `internal/archive` | Reads stores. Its `Manager` belongs to one replica: it knows what can be replayed, archives checkpoints, and owns a `pruner`, a `refiller` and a `catalogEditor`. |
| `internal/archive/backup` | Backups, restores and the offline commands. It calls `node/admin` and `logclient`, which a replica's archive must not need. |
| `execution/changefeed` | Records, replays and streams changes. It gives the `Manager` four callbacks (`archive.Execution`). |
| `storage` | The log, with the uploader and the objects' formats. The linter lets it import only `platform` and `wire`. |

The move changed no behavior. One warning now starts with "a task of the archive".

**Why the uploader stays.** A cross-reference by the type checker showed that its files use about 25 private members of `Log`, under the log's mutex, and that seven files of the log
use the uploader's. That is one invariant: no segment is recycled before each store has it. An interface between them would have about 30 methods and export the mutex.

**Why the three copiers stay.** The refiller copies a gap backwards, so that the next op proves each object. `Import` copies forwards and converts old formats. A restore keeps the names and makes hard links.
They already share `CopyObject`, `Upload` and `FindUnusedName`. By reading, one copier would need all three modes and delete almost nothing.

**Tests.** The archive's tests read through the feed, and both need private members. `feedtest` has their fixture and imports neither. The archive's external test package supplies the feed's constructor.

**Deleted.** The writer of the uncompressed files of 0.4, which served a revert to that release, and the refusals for consumers of 0.3 and earlier. Those files are still read and repaired.
