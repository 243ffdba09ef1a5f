# What the simulator found

No seed lost an acknowledged op or gave a wrong result. One bug broke P4 for idempotency keys, in seeds 506128, 522310
and 570959. A primary that had just lost its live majority prepared once more before it abdicated. Without a cluster
time it stamped the parent's time plus 1 ns, which in a new cluster is the year 1970. That prepare committed, the next
timestamp expired its key, and the retry applied again. After a long outage the same would expire holds and sessions.
`CanPrepare` now needs a cluster time (`TestPrimaryWithoutAClusterTimeCannotPrepare`).

The other bugs were of liveness.

| Seeds | Symptom | Cause | Fix and test |
| --- | --- | --- | --- |
| 4, 9, 17 and 20 more of the first 83 | The log grows by thousands of ops and a pipelined client never finishes | Each `gap` reply to an *earlier* copy rewound the client again, so the copies multiplied with every round trip. With a full reply cache each pass of 64 copies applied one request. | Only the reply to the last copy rewinds; after `busy`, pending requests go one at a time. `TestGapOfAnEarlierCopyCausesNoResend`, `TestBusyMakesPendingRequestsGoOneAtATime` |
| 129 | Each request takes longer than the last: 3, 5, 8, 10 s | Only replies with results restarted the retry timer, so it fired while the gateway was still answering earlier copies | Any reply restarts it |
| 1434, 1539, 4009, 7705, 10505, 10859 | One request waits 20 s behind duplicates | Every retry timeout queued the whole window again on a connection that loses nothing | At most two unanswered copies, except of the lowest request. Not enough: see seed 614108. |
| 2251, 104073 | Most of the log is session refreshes | Refresh pings queued behind pending requests, and each cost a turn at the gateway | Any reply counts as a refresh, and none is sent while a request is pending. `TestWaitingSessionSendsNoRefresh` |
| 9129 | 165 views without a commit, with a connected majority | A lagging replica asked the peer with the latest checkpoint for ever. It heard that peer, but the peer did not hear it. | Each message says whom its sender hears (`HeardMask`); repair and state transfer use only such peers. `TestRepairAvoidsAPeerThatCannotHearTheRequests` |
| 201497 | A trusted replica waits for ever to catch up | The peer whose reply named the latest log stopped hearing it, but still counted as live | Recovery polls only peers that hear the replica. `TestTrustedDiskDoesNotWaitForALogThatItCannotRequest` |
| 218445, 242740 | 15 ops per second, in a stable view | Only a minority heard the primary. The others got each op by repair from that minority, and their votes were one short. | A primary abdicates unless a majority hears it. `TestPrimaryThatOnlyAMinorityHearsAbdicates` |
| 322702 | With fan-out, ops wait 60 ms for an outline's timeout | Requested packs went through the copy cache, where they evicted each other | They go straight into the outline. `TestMissingCopiesCostOneRequest` |
| 489281 | A lagging backup neither repairs nor transfers, so its majority commits nothing | Only a peer's uncommitted suffix of an old view held the next op. State transfer counted that as retained, and repair refused it as a source. | Both use one predicate. `TestStaleSuffixOfAPeerDoesNotPreventStateTransfer` |
| 594889 | With fan-out and a round trip above the outline's timeout, ops take 80 ms | Repair began only after its own delay | An outline's timeout starts repair at once |
| 811444 (at 3b2a524) | As 594889, but ops take 120 ms | That fix had no scripted test and was incomplete. While an outline waits, its op counts as in transit, and repair left it out for another 100 ms after the outline's timeout. | The timeout ends that expectation. `TestExpiredOutlineIsRepairedAtOnce` |
| 614108 (at d53ced4) | A cluster that commits 35 ops a second leaves a request pending for 17 s | Replies were further apart than the retry timeout. The first timeout queued the window again. Each result then reset the backoff, so each request got one or two more copies as the lowest. Copies of completed requests counted against no bound. | A timeout resends only the lowest request, and the backoff stays until a later submission has results. `TestRetryTimeoutResendsOnlyTheLowestRequest`, `TestSlowRepliesDoNotEachCauseACopy` |

The first bug, that of seed 489281 and the three about one-way partitions do not depend on tiny limits or short timeouts. The other
client bugs need timeouts close to the queueing delay, which production has only under heavy overload.

Seed 104073 first looked like honest slowness, and the liveness timeout was scaled by the number of pending requests.
The seed still failed, the real cause was the refreshes, and the timeout is a fixed 30 s again.

Seed 614108 showed that the bound of two copies had treated a symptom: a timeout on a connection that loses nothing is
evidence of overload, not of loss. With only the client's fix applied to d53ced4, the seed sends 512 request frames
instead of 1,404 and ends after 9.4 simulated seconds. The bound is removed. The cost: if a defective gateway dropped the
last requests of a window silently, each would need its own timeout. The TypeScript client follows the same resend and
refresh rules (`docs/reference/protocol.md`).

Seeds 400,000 to 499,999 took 564 s on 12 shared cores, and only seed 489281 failed. After its fix, four of the next
100,000 failed. The first range reached 3.5 million view changes (counted on each replica), 74,000 truncations, 185,000 state transfers and
231,000 old or empty disks. The last bugs each appeared once in 30,000 to 100,000 seeds, so more of that rarity are likely.

## Errors of the simulator itself

- Seeds 23 and 74: a misdirected write was armed before a restart and happened after it, when the disk no longer
  counted as faulty. A disk now counts until a start that follows the write.
- Seed 1461: the archive held a committed op that no replica had executed yet. The check now waits for it.
- Seeds 222964 and 246229: an injected crash at the end of a start was noticed only after the faults had stopped, and
  the restart discarded the operator's trust. It is now noticed at once.
- Seed 661665: a sync failed before the faults stopped, and its completion stopped the process 1.5 ms after the operator
  had vouched for the disk. The trust deliberately lasts only as long as the process, since the disk could be replaced
  before the next start. The simulated operator now repeats the command after a restart, as `docs/reference/runbooks.md` says.
  The timeout and the checks are unchanged, and a restart without an injected cause still fails the seed.
- Seed 239989: each fault caused several of the messages that trigger a fault, without end. Triggers are now bounded.
- Seed 109380: an idempotency key applied twice, with a wrong clock and a key window of an hour. A jump of
  logged time by a day is within the rules (see below), so the simulator's window now exceeds the largest jump, and
  the seed passed. Its timestamps were not examined; the same symptom later proved to be the P4 bug above.

## Known weaknesses that stay

- **Logged time can lag and then jump.** The primary stamps a time that a majority's clocks have reached. If the only
  live majority includes a slow clock, logged time stands still, and jumps when another replica returns. Holds,
  sessions and keys from that period end early in real time. With two clocks that disagree and the third unreachable,
  no rule can tell which is right. `docs/reference/guarantees.md` says so.
- **A primary that only the gateways cannot reach keeps its role.** The replicas see no failure, and clients move to
  other gateways. The simulator heals those links before it requires progress.

Entries [111](../111-logged-time.md) and [112](../112-primary-without-gateways.md) return to both.

## Last runs

| Commit | Seeds | Failures |
| --- | --- | --- |
| f9f689e | 600,000 to 699,999 | 661665 |
| 06af5ba | 700,000 to 799,999 | None |
| 3b2a524 | From 800,000, stopped early | 811444 |
| 7e60f88 | 900,000 to 999,999 | None, in 415 s on up to 24 shared cores |

Every known failing seed is fixed. Failures still appeared about once in 100,000 seeds, so one clean run does not
exclude more. The changes from 7e60f88 to 49c7455 (several bulk links, bounded disk reads) lie mostly outside the
simulator's reach; only its default tests ran on them. The counters of the last run:

| Counter | Count | Counter | Count | Counter | Count |
| --- | --- | --- | --- | --- | --- |
| `op` | 16,338,852 | `reply_cache_full` | 631,127 | `crash_in_storage_call` | 57,086 |
| `acknowledged_request` | 10,911,526 | `table_full` | 244,338 | `failed_sync` | 80,527 |
| `keyed_request` | 347,203 | `view_change` | 3,497,318 | `old_disk` | 100,973 |
| `unknown_outcome` | 1,006,841 | `truncation` | 74,847 | `empty_disk` | 127,402 |
| `not_applied` | 1,311,245 | `repaired_prepare` | 16,729,364 | `detected_damage` | 40,330 |
| `duplicate` | 3,001,990 | `checkpoint` | 6,130,061 | `reopen` | 9,525 |
| `gap` | 4,617,384 | `state_transfer` | 185,407 | `archived_prepare` | 11,964,959 |
| `stale` | 135,684 | `recovery` | 987,486 | `trusted_disk` | 19,894 |
| `unknown_session` | 257,642 | `missing_copy` | 1,438,535 | `majority_only` | 49,800 |
