# 2330: Independent check of the archive

All on real processes, for half an hour, on a machine with a load average of 80 to 360.

- `TestAcknowledgedDataSurvivesStoreFaults`, with three seeds.
- 43 faults with a merge every 1.5 s under concurrent readers: kills, pauses, lost majorities and disks, a stalled and a full store. All 76,200 events were in both stores.
- A loaded event log of version 0.4 was upgraded by rolling. It then migrated by the manual, with root running the commands. Archives of 0.1 to 0.4 were imported and restored.
- An op that only two replicas of five had logged was not uploaded, also not at their stop.

| Find | Fix |
| --- | --- |
| A copy of a store has the same `store-id`. Its replica followed the catalog and recycled the ops: 90,000 of 92,000 events never reached it, and `status` was healthy. | The catalog names the last object. A replica that lacks it uploads by itself. |
| A store that was rolled back kept a gap until the next listing. | Each pass checks the newest object. |
| After two forced quorums, `restore` suggested the middle history first, which lacked 4,085 events. | It suggests no replaced history. An explicit `--history` still restores one. |
| `archive import` into an unmounted volume succeeded. | It requires a `store-id`. |
| `archive remove` of the old directory also removed a new store in it. | It takes only `replica-N`. |
| `NAME.archive.sha256` stopped every restore once `NAME.archive` was merged. | It is ignored if those ops are listed or pruned. |
| Without the end markers, `verify` of an archive and `archive import` did not say that they cannot check its end. | They do. |
| An isolated primary took 18 s to stop, and its unit allowed 15. | The unit allows 30 s, which covers the sum of the timeouts. |
| A replica that waited for another's lookup on a stalled mount ignored SIGKILL. | Each access first waits in `statfs`. A stall that begins during an access remains a known issue. |

**300,000 objects,** one run each:

| | Before | After |
| --- | --- | --- |
| Longest time between two uploads, s | 4.8 | 0.52 |
| First upload after a start of all replicas, s | 14.8 | 9.6 |
| CPU time of a replica in 95 s | 47 | 26 |

A directory cannot be listed incrementally. So the periodic listing runs beside the uploads, and the feed lists 5,000 objects per second on average.

**Restore** of 1,500,000 requests took 3.7 CPU-seconds for `deployed` and 9.0 for `tour`, with its inventory: 400,000 and 170,000 requests per CPU-second,
against a target of 2,000,000 per second. The executor's one thread has 73% and 81% of that, with no function above 5% in `deployed`. Reading has 16% and 4%, on another thread.
Nothing was optimized, and the rate on a quiet machine is unknown.

**The changed tests of journal 2320** are as strict as before, or assert its decisions: no end markers, and merges instead of rewrites.
