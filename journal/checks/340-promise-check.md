# 340: The promise check after the changes since 2924e55

A repetition of [entry 197](197-promise-check.md) by a model (Claude) that wrote none of the product's changes.

## The promises

The [checker's README](../../test/promises/README.md#checks) maps P1 to P5, F1 to F3 and the earlier documented promises to their
checks. These promises and mechanisms are new. The earlier clients, faults and bounds are unchanged.

| Source | Promise | Check |
| --- | --- | --- |
| reservations.md | A confirmation, refund, exchange or transfer applies once, with or without an operation ID. Another target is a conflict. | `results`. Two clients redeliver their last 64 sales, and open a new session every 16 requests. |
| reservations.md | An operation on a whole reservation applies to all seats or none, and the feed reports each. | `results`, `feed_content` |
| http-api.md | A write without a key applies at most once. A key returns its first result through any node. | `at_most_once`, `idempotency_key` |
| sessions.md | A write that has timed out applies within a minute, or never. | `write_deadline` |
| seat-maps.md | A map is the committed state at its offset, at most 2 s old, also when merged from differences. | `seat_map`, `feed_commit` |
| client-policy.md, datagram.md | Moves and retransmissions keep P2 to P4. | `lossy_datagrams`, `stutter_*`, `slow_*` |
| gateway.md | Event loops that share one uplink keep P2 and P3. | Runs with 3 and 4 loops |
| architecture.md | A replica that spools acknowledges and votes only with its contiguous log. | `spooled_catch_up` |
| storage.md | Overlapping log writes keep P1. | `power_loss` |
| change-feed.md | A striped stream has no gap and no duplicate. | `striped_feed` |

Not checked:

- classes.md: allocations, price levels and limit groups. Also sales channels, best available, customers, lists, cancelled and
  deleted shows, and reservations over several sections or shows.
- The timing and the budgets of client-policy.md, the feed over HTTP, and the TypeScript client.
- Full session and key tables, the end of a key's window, wrong clocks, and the upgrade.
- Torn or reordered writes and the loss of a disk's cache. `power_loss` shuts ext4 down without a flush, so a direct write that
  has reached the loop device survives. Only the simulator covers these.

## Does the check detect a violation?

| Mutation of the product | Reported by |
| --- | --- |
| A used operation ID is accepted again | `results`, `feed_content`, `reads` |
| A seat map's offset is one op early | `seat_map` |
| Execution ignores a pack's deadline | `write_deadline` |
| Log writes are buffered and not synced | `durability` and `progress`, in `power_loss` |

The first three were in one binary. The deadline's mutation at first passed: the five sequential HTTP clients sent too few writes
early in the pause. The scenario now sends 64 at its start.

A build with counters showed that the scenarios reach their code, in one run each: 39 added stripes, 16 batches read from the spool
file, and 22,365 of 44,607 overwrites that began while another was in flight. A flood of 4 clients never filled the 32 MiB before
the spool, so that scenario has 32 clients and less compressible events.

The new part of the model twice differed from the product. It expected `hold_expired` from `refund_reservation`, against the
documented `not_confirmed`. And it expected `operation_id_required` from an exchange by seats after one by `refund_reservation`, as
reservations.md said. The second cannot be a redelivery of the first, so the document and the model were corrected.

## Runs

The machine's load average was 80 to 300 on 32 cores during these. None has a violation.

| Commit | Faults from | Replicas | TLS | Faults | Acknowledged |
| --- | --- | --- | --- | --- | --- |
| 1d1dc81, the earlier checker | Seed 341 | 3 | Yes | 58 | 343,360 |
| ca236d7 | Seed 343 | 5 | Yes | 54 | 522,426 |
| ca236d7 | Seed 344 | 6 | Yes | 65 | 514,979 |
| ef06b41 | Seed 345 | 3 | Yes | 60 | 720,971 |
| ef06b41 | Seed 346 | 3 | No | 95 | 667,182 |
| ef06b41 | All 18 scenarios | 3 and 5 | Yes | 36 | 219,993 |

## The release, 838bfca

Up to six clusters shared 12 cores, beside the full test suite. No run gave a wrong answer or lost an acknowledged request.

| Faults from | Replicas | TLS | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- |
| Seed 351, 4 loops | 3 | Yes | 30 | 455,909 | No violation |
| Seed 352 | 5 | No | 42 | 408,619 | No violation |
| Seed 353, 3 loops | 6 | Yes | 32 | 387,543 | No violation |
| All 18 scenarios | 3 and 6 | Yes | 36 | 334,607 | 33 passed, 3 failed |

**`power_loss` failed twice, by a defect of the scenario.** Restarted replicas exited with `EIO` at their first sync. If another mount
namespace holds the shut-down file system, as one of the DNS tests can, a mount of the same image reuses it. That was reproduced
without packlog. With all six replicas down, four acknowledged requests were missing from the recorded feed. The same six disks
later started, and their feed had all four. The scenario now mounts a copy of the image, and both runs then passed. That
correction has had no second review.

**`spooled_catch_up` failed with 6 replicas, and the cause is not established.** In both rounds the backup did not spool 100 prepares
within 90 s. It stayed `recovering` while its writes were delayed by 500 ms each, and was normal as soon as the delay ended. Every
other check passed on that record. By reading, such gaps exceed `failure_timeout`, and each change of the reachable peers restarts
the recovery's poll. The flood also had about a third of its usual rate, so repair may have kept up. Three diagnostic runs on a less
busy machine did not reproduce it, and do not replace this result. The scenario is unchanged.

## Tests changed after entry 325

| Change | Verdict |
| --- | --- |
| `TestLowerRetentionFreesSpaceOnAnIdleCluster` | As strict. Without a checkpoint in the setup its condition is the original, and otherwise it needs a later checkpoint. It fails if `checkpointForSpace` does nothing. |
| `verifyDeletionFreesEverything` | As strict for the new rule, by reading. Only detached tombstones may remain, and the table must be empty after their retention. |
| `verifyNoLeak` | As strict, by reading. The only deadline that it accepts is that of those tombstones. |
| `TestNoStepAppliesTwice` | Stricter. Both alphabets remain, and two with a deleted show are new. |
| The executor's benchmarks, `workloads/soak.json` | They run the latest rules, and have two consumers. Earlier figures are not comparable. |
| The others up to 838bfca | Only added assertions and one rename |

A second, model-labelled reading found the change of `power_loss` in 10bcfcf as strict: the image is copied after the file system's shutdown, so the copy
holds no write that the original lacks. The two corrections of the model of `refund_reservation` have had no second reading.
