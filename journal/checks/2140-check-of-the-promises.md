# 2140: An independent check of the promises

**No run on real processes violated a promise.** The [known issues](../../docs/known-issues.md) remain.

Checked: P1 to P5, linearizable reads, *not applied*, idempotency keys, expiry, one owner per seat, redeliveries from new sessions, whole
transfers, catch-up of old, empty and damaged disks, an event log's offsets and bytes, and the feed's order, end, snapshots and archive replay.

| Run on 4e06e50f, the last product commit | Replicas | Faults | Acknowledged requests |
| --- | --- | --- | --- |
| `test/promises`, ticketing: with an archive; with TLS | 3; 5 | 38; 21 | 145,540; 112,325 |
| `test/promises`, event log: with TLS; with an archive | 3; 5 | 18; 18 | 60,085; 53,242 |
| Event log under overlapping faults, with power loss and full and frozen disks | 3 | 63 | 59,932 |
| The feed with an archive, through Go, HTTP, TypeScript and `tail` | 3 | 14 | 14,227 sent |
| HTTP writes; the Go and TypeScript clients | 3 | 7; 8 | 16,041; 101,807 sent |

Earlier runs, from c1be9e9a to efac5aab, had over 600 faults and 2 million requests. They added 4 and 6 replicas, six scenarios, moved replicas and a library application.

The ticketing runs had a second checker without a model: markers around each delivery show in the feed what it changed. None of 41,765
redeliveries changed a seat, and each of 652 whole transfers moved all sold seats. On release 0.4 it reports 261 of 2,743 redeliveries.

The changes to the model of `test/promises` follow the manual. It also exempts an exchange from the rules for ended holds, which the manual
says only of ended sales. Three statements are weaker than in 0.4: every `--trust-disk` forks the history, a collision of the hashes of ended holds can give a wrong
answer, and a chain that is redelivered without its other writes gets `operation_id_conflict`.

Four older checkers failed at first:

- An event log without an archive filled its 320 MiB disks and stopped, as documented. The same seed passes with an archive.
- A restore lacked the new `--expect-through`.
- A consumer slept for 156 s on purpose, and so exceeded its checker's timeout. It now sleeps only under load.
- A ticketing model has the rules of 0.3. The 12 printed of its 910 mismatches are the new statuses for ended holds and cancellations. It was not updated.

**The check `replica_logs` covers only a part of a run.** `followReplica` resumes with both `From` and `StartLatest`, which the client refuses. So it
reads a replica only until its first outage of 5 s, and in the ticketing run with an archive hardly at all. The feed run read single replicas 48 times.

Not checked: forced quorums, `trust-state` and diverged replicas, wrong clocks, upgrades from 0.4, pruning and lost archives, ticketing restores, forgotten
ended holds, full tables, classes, customer limits, sales channels, torn writes, separate machines, latency, and the brief's full load.
