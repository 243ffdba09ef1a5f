# 2320: One uploader, one reader

**Problem.** Each replica read its log back from the disk, and wrote and re-read an uncompressed copy. On one machine that raised the p99 of
`deployed` from 7 ms to between 72 and 462. The newest file and an end marker were replaced every second, which no bucket supports. The feed and
the commands each had their own listing, choice of copies and search for ancestors.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Which replicas share a store | Those that read the same `store-id` at its path. The catalog already records that. | A setting, which can be wrong |
| `archive_directory` | It stays one store per replica, and `archive_stores` is new. | Sharing its root. Each `replica-N` may be a mount, and the objects would then silently go to the root disk. |
| What the catalog records | The last range and its uploader, per shared store. A listing has the names. | An entry per object: 170,000 a day, in the system state that each edit encodes again |
| A store of one replica | No upload is logged, since no other replica would use it. | |
| The op that logs an upload | Ops without a request are uploaded by every replica and not logged. | Leaving that op out, so that an idle archive would never reach the committed op |
| Two uploaders | A name is a function of the ops. The first to log a later op stays. | A lease |
| Small objects | Merged from each minute's listing, with no state. Parts go one listing later. | Deleting them at once: a concurrent listing can miss both. |
| The rolling upgrade | The same uploader writes the names and the encoding of 0.4 until rules version 4 starts. | Keeping the old archiver |
| Old archives | Read in place; `archive import` is optional. | Requiring the import, which would hide an event log's old events until it ran. So the inference of branches remains, but once. |
| End markers | Removed. `--expect-through` detects a missing newest object. | An immutable marker per upload doubles the objects. The price is that `verify` without that flag no longer notices. |

**Compression** of 6 MB of the log of `tour`, on one core of a loaded machine:

| | Stored fraction | MB/s |
| --- | --- | --- |
| Zstandard, fastest (commit 2102579b) | 0.61 | 185 |
| S2, blocks of 256 KiB | 0.66 | 516 |
| **S2, blocks of 64 KiB** | 0.67 | 631 |

**What failed.** The first version left an abandoned branch beside the new one, since the checksums in the names separate them. The feed was right,
but every restore was refused, so the uploader renames such objects again. It also checked the store's identity only once per pass, and counted
an upload to a volume that had just been unmounted. `fmt.Sscanf` took 19 µs per name; splitting takes 2.

**Measurements** on 32 cores, with phases of 4 s. The commits alternated: before is 6e231805, and after is the uploader with S2. In the first three
runs the host took 211 to 437 CPU-seconds, so only the last three are quiet. Every restore check passed.

| Run | `deployed` p99 without an archive, ms | With one | Its lag, s | Lag in `tour_pipelined`, s |
| --- | --- | --- | --- | --- |
| Before | 3,045 | 1,381 | 3.5 | 1.4 |
| After | 625 | 547 | 0.6 | 0.4 |
| Before | 397 | 627 | 3.3 | 1.3 |
| After | 11.0 | 8.1 | 0.5 | 0.5 |
| Before | 8.8 | 14.8 | 1.2 | 1.2 |
| After | 9.5 | 29.0 (the generator lagged by 16) | 0.4 | 0.4 |

The lag is lower in every pair. These runs do not settle the effect on the p99, and none met 8 ms, even without an archive. `tour_pipelined` offered
1,000,000 requests/s, which neither commit sustained (p50 of 1.4 s or more), so the lag at that rate is not shown.
