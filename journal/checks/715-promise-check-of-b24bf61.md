# Promise check of commit b24bf61

A model-run check recorded clients' requests to unchanged processes on one machine, under kills, pauses, partitions and
replaced disks. No acknowledged request was lost or applied twice. It found two wrong answers, and reproduced each with a control:

1. **TKT12, a regression of entry 606.** A chain that reuses an operation ID, with another customer or other user data in its
   hold, gets `already_applied`. `hashChainContext` omits those fields. 2c04144 rejected the hold.
2. **TKT11, also in 2c04144.** A redelivered refund gets `channel_mismatch` once another channel has reused its reservation ID.

`promises` is `test/promises`. `history` is the separate checker of 2c04144. Its ticket model was updated from the documents, and
then to accept further statuses that early runs showed, mostly where two rejections apply. `orders` is new. It checks chains,
redeliveries, keys, finite feed reads and backups over HTTPS, and then restores a backup and checks the restored cluster. `history`
and `orders` failed as required on a deliberate loss. All runs used TLS; `promises` and `history` also used UDP.

| Checker | Setup, replicas | Requests | Faults | Result |
| --- | --- | --- | --- | --- |
| promises | tickets, 3 | 203,906 | 25 | passed |
| promises | tickets, 5 | 193,187 | 23 | passed |
| promises | event log, 3, scenarios | 199,809 | 7 | passed |
| promises | event log, 6 | 185,484 | 19 | passed |
| promises | tickets, 3, scenarios | 310,495 | 6 | **failed** (a) |
| promises | tickets, 3, the scenarios that (a) did not finish | 43,974 | 5 | passed |
| orders | tickets, 3 and 5 | 4,603; 6,004 | 21; 21 | passed |
| orders | event log, 3 and 6 | 4,254; 5,381 | 21; 18 | passed |
| history | event log, 3 and 5 | 165,673; 152,383 | 89; 74 | passed |
| history | tickets, 3, model of 2c04144 | 59,744 | 44 | **failed**: 905 mismatches (b) |
| history | tickets, 3 and 5, four runs during the model's update | 98,102 | 62 | **failed**: 266 mismatches (b) |
| history | tickets, 3 and 5 | 79,358; 128,552 | 74; 65 | passed |
| history | tickets, 6, mixed settings, damaged disks | 183,287 | 141 | **failed**: bug 2, once |
| history | tickets, 3, bulk holds, damaged disks | 102,268 | 101 | **failed**: bug 1, and 196 mismatches (c) |

- (a) A setup error. `striped_feed` set `retention_bytes` to 1 GiB, so `diverged_primary`, which needs 32 MiB, timed out waiting for a truncation.
- (b) The printed ones, about 20 per run at most, came from changed rules or from the model.
- (c) The 19 printed ones are forgotten expired holds. By an estimate, the load had then passed the documented limit of 2,097,152,
  which the model lacks. The other 177 were not examined.

**Not checked:** the rates and pack sizes of F1 to F3, loss of unsynced writes, full disks, wrong clocks, `--trust-disk`, foreign
histories, session and key expiry, imports and labels, the TypeScript client, the library, upgrades, pruning, `restore --to-time`,
alerts, most limits, and security beyond roles, channels and one revocation scenario.
