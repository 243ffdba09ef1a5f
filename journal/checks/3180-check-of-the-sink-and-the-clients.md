# 3180: An independent check of the sink, the filters and the HTTP clients

## Fixed

- **Kept sales were named as lost.** A restore of a forked history to an op before its fork lists only the fork's ID, but the rows have the parent's. The stored changes are
  one sequence, so the sink now keeps every row before an op that it knows to be kept. Changing what the restore records would have changed the catalog for one consumer.
- **A sink of another cluster fenced the right one, and left every row in `lost_changes`** until the next stored batch. A cluster without an earlier history is now refused inside
  the claim's transaction, and each claim empties that view. A trial restore still fences, because it looks like a real one.
- **`tickets` could not use the index that the guide recommended,** because its `reservation_id` came from a lateral `VALUES`. It now has one branch per side of a transfer.

| 4,000,000 generated changes with an index on `reservation_id`, one run | Before | After |
| --- | --- | --- |
| Count of all sold tickets | 10.2 s | 5.9 s |
| One show of 40 | 0.57 s | 0.52 s |
| One reservation | 5.4 s | 4 ms |

## No error found

- Random sales with pools, classes, channels, transfers and expiries, during 12 starts of the sink with kills, pauses and terminated connections: 26,165 changes stored once,
  and 11 columns of `tickets` equal to the cluster's snapshot.
- Six restores in sequence (of a restore, of an older, a newer and an empty backup), two forks after a snapshot, and a role with only `USAGE` and `CREATE` on the schema.
- 45 random combinations of start, filters and scope, and 11 invalid filters, against a model.
- A paused sink that lost its offset to retention stored a snapshot of 400,002 seats and one gap.
- Blocking Python and Java left a frozen preferred gateway in 0.51 s, and returned at the next discovery.

## Open

- A list of reservations or tickets waits 4 s for a frozen gateway, as documented, and so exceeds the 2 s of the other calls.
- A stall of over 0.5 s makes a rejection an unknown outcome, which fails a step of `test/clients` that expects the rejection. No run showed it, also on two busy cores.
