# 4170: An independent check of the promises of 0.5

**`test/promises` found no violation in four runs on 9b5abd11.** Each ran once, at a nominal 2,000 requests/s, on one machine beside CI.
Each changed the voters and joined gateways.

| Arguments | Voters | Faults | Acknowledged | Not applied | Unknown |
| --- | --- | --- | --- | --- | --- |
| `-seed 21 -tls -archive -duration 4m` | 3, 5 | 59 | 449,281 | 38,744 | 124,981 |
| `-seed 22 -replicas 5 -duration 4m` | 5, 4, 5 | 73 | 451,279 | 24,610 | 99,015 |
| `-seed 4171 -application eventlog -replicas 5 -tls -archive -duration 2m` | 5 | 29 | 192,230 | 15,315 | 64,005 |
| `-seed 4172 -application eventlog -tls -archive`, five named faults | 3, 6 | 5 | 35,858 | 1,206 | 1,986 |

Seeds 21 and 22 failed `progress` before 9878bc94. No new seed ran for ticketing, and no scenario ran.

Two observations are not traced. Each of the five `recreate_all` faults took 24 to 33 s, and ended the subscription, which was resumed without a gap.
Around graceful stops, HTTP clients logged an unsolicited 503 on idle connections.

**Checked:** P1 to P5, and the other rows of the [table of checks](../../test/promises/README.md#checks), as far as random faults reach them.

**Not in the record:** standbys, promotions and forced quorums; equal results with a diverging replica; wrong clocks and suspended holds; the refusal of
another history; the fence of a resumed old process; the loss of unsynced writes, and so the sync of P1; upgrades; pruning and failing archive stores;
customer limits, allocations and sales channels; clients other than Go and HTTP; separate machines; latency; and the full load.

## Two changes of the simulator

They were reviewed by reading. Both apply only after a promotion, so every seed without regions is as strict as before.

- 8e546d39: `checkEndOfFeed` skips the replicas of a replaced history. That is as strict, and matches the subscription, which excludes them too.
  It does not check the end of a subscription that knows only the replaced history.
- 7c89c824: an unsynced promotion is a pending change. No safety assertion changed, but the seeds with regions are less strict in two ways. They omit the
  phase with a bare majority, and bad disks stay a minority of the promoted voters too. Both last until the next membership, even if the promotion is lost.
  Other pending changes are treated alike.
