# Promise check of commits 959bbdd and bbed6f7

A model-run check recorded clients' requests to unchanged processes on one machine: over TCP, UDP, HTTPS and the commands, with keyed
retries and redelivered operation IDs. It checked the results, the feed, seat maps, lists, backups and restores against a model of the
documents. Faults were kills, stops, pauses, partitions, packet loss, loss of unsynced writes, and empty, old, damaged and full disks.
No acknowledged request was lost or applied twice. Both checkers failed as required on a deliberate loss. Two bugs repeated, each with a control:

1. **TKT9, a regression.** If a reservation both exchanged and refunded one seat under 2c04144, its first whole refund or confirm without an ID gets `operation_id_required` after the upgrade. `hasVersion1Tombstone` takes that for a loss under 2924e55.
2. **OPS6, also in 2c04144.** A graceful stop closes persistent HTTP connections while a request is in transit. In 16 stops, 55 holds got no response; none had applied.

| Commit | Runs, replicas | Requests | Faults | Result |
| --- | --- | --- | --- | --- |
| 959bbdd | 5 of tickets, 3 to 6 | 392,165 | 348 | passed; the record of one shows bug 2 |
| 959bbdd | 6 of the event log, 3 to 5; 2 with a rolling upgrade from 2c04144 | 652,177 | 429 | passed |
| 959bbdd | 7 of tickets with that upgrade, 3 to 5 | 666,646 | 391 | **6 failed**: bug 1, 11 times; 181 mismatches (a) |
| bbed6f7 | 2 of tickets, 3 and 5 | 113,154 | 208 | passed |
| bbed6f7 | 4 of the event log, 3 and 5; 1 with the upgrade | 529,604 | 452 | passed |
| bbed6f7 | 2 of tickets with the upgrade, 3 | 160,460 | 158 | **both failed**: bug 1, 4 times; 2 mismatches (b) |

- (a) Rejections of 2c04144 that the changelog lists as changed, all before `status` showed the new rules. The model now accepts them until then.
- (b) Several documented rejections applied, and the model lacked `reservation_not_found`. Nobody else has reviewed the model's changes.

**Not checked:** the rest of 98 ticket histories with too many possible states; channels, deletions, reused IDs and chains other than exchanges
before the upgrade; the rates of F1 to F3, wrong clocks, `--trust-disk`, foreign histories, key expiry, imports and labels, TypeScript,
old clients, the library, service after a restore, event log restores, pruning, alerts, most limits, and security beyond roles and channels.
