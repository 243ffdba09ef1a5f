# 2010: An ended hold stays ended

**Problem.** A release left no record, so a redelivered hold took its seats again while the redelivered release got
`already_applied`. After an expiry, a redelivered checkout sold an order whose payment had been voided. Entry 614 had accepted
this, because a record per release seemed too large. Meanwhile expired tickets (64 bytes per seat) stopped all sales at 9,900
expiries per second, and each release with an operation ID left a tombstone until its show was deleted.

## The rules

| Question | Options | Choice |
| --- | --- | --- |
| What ends? | The reservation, with its last seat: one record, but a cart could not release one seat and pick another. Or the hold. | The hold: its named seats, or its order line in the show. Only a whole release with an operation ID ends the reservation. |
| How does a caller hold again? | A flag has no identity, so it can be redelivered too. Class names occupy a hold's operation ID. An unused ID elsewhere in the chain would let a purchase pass an earlier cancellation. | An attempt number in `Value`. Version 0.4 ignores that field, so clients can change first. |
| Does an attempt pass a cancellation? | If it did, a rejected attempt could be redelivered after the release, and strand its seats. | No. |
| A second equal extension without an ID | `repeated` would let a keep-alive loop lose its hold without an error. | `operation_id_required` |
| Lifetime of an extension's identity | A fixed hour fails once later extensions prolong the hold. Renewing each earlier one is quadratic. | They are keyed by one generation record, which each extension renews. |
| Expired holds | Records only: lookups would never list them. Or tickets first. | Tickets up to 2,097,152 as before, and beyond that one record per abandoned reservation. |

A chain that omitted all of its writes without an ID used to match any stored chain. It now conflicts. The stored hash also covers
the attempts. Its lowest bit tells it from one of version 0.4, or a client that set attempts before the upgrade would conflict; the
differential test across the upgrade found that.

That test also found, at seed 836, that the fast path of a one-seat release ignored the identity left by an earlier chain
(`TestRunRecognizesTheReleaseOfAnEarlierChain`).

## The table

A record has a 32-bit hash of the reservation, a 62-bit key, a 32-bit value and an expiry. Tables by time of ending would make each
hold probe all of them. One large table would be wholly modified at each checkpoint. So the partition is the date in the UUIDv7,
in periods of 2 s; other IDs share 64 partitions. A partition is a trie of pages of 256 records, with two buckets per reservation.
It grows by one page at a time, and has no directory to double. The existing `hashTable` would take 28 bytes per record, and modify
random nodes at each split.

Dropping a whole partition was the first idea for forgetting. But real holds last longer than the five minutes, and a live
reservation must keep its records. So the sweep looks each record's hash up in the table of reservations. Both tables therefore
share one seed, which is secret from the first prepare of rules version 4; earlier reservations are rehashed in steps.

A record that finds no page marks its partition as incomplete, which then refuses holds, releases and extensions until that record
would have expired. The limits are far enough below the reserved pages that no test reaches this without forcing it.

## Collisions

The key first had 30 bits, in a record of 16 bytes; the other sections measure that size. The estimate added the 32 bits of the reservation's
hash, which all records of one reservation share. On real processes, 1 of about 20 million first releases got `operation_id_required`.
The tests in `ended_hold_keys_test.go` find such a pair in milliseconds, for any two kinds of record. They also got `reservation_ended` for a new hold.

| Option | Verdict |
| --- | --- |
| Check further hash bits in the value | Seat bitmaps, generations and compacted reservations use all 32 bits. |
| Injective keys with disjoint kinds | Neither an identity nor a show, a section and a seat fit 30 bits. Different reservations would still collide. |
| A key of 62 bits, in a record of 20 bytes | Chosen. Pages take 24% more memory, and 5,124 MiB more address space. |

| Calculated probability for one key that is read | 30 bits | 62 bits |
| --- | --- | --- |
| Per record of the same reservation, including the 64-bit hashes from which keys derive | 2^-30 | 2^-61 |
| Other reservations, 2^20 records per partition (the full default table with random IDs) | 2^-42: 7 per year at 1,000,000 keys per second | 2^-73 |
| Other reservations, 2^25 records (every slot of the deepest trie) | 2^-37 | 2^-68: one in 9 million years |

A quarter of the records now span two cache lines, of which only the first is prefetched. The apply time of the benchmark below was 1.06, 1.06
and 0.92 times that with 16 bytes. Each pair ran at the same time under a load of about 90, so the runs resolve no difference.

## Cost

`BenchmarkOnSale/sessions=60000,tasks=1` of the executor, apply time relative to version 0.4. Both binaries ran at the same time on a
machine with a load of 15 to 170, where 0.4 took 114 to 164 ns per event. 44% of these requests are releases.

| Step | Ratio |
| --- | --- |
| Hashes in two cache lines and values in two more, prefetched in one call per 64 requests | 1.75, 1.88 |
| One prefetch call per run. The profile had still shown a full miss at the first probe. | 1.53 |
| Periods of 2 s instead of 16, and UUIDv7 IDs | 1.45, 1.50 |
| One tag byte per record, and one probe per release | 1.41 |
| Seeds and dates copied per prepare | 1.38 to 1.44: no gain that the runs resolve |
| Tags prefetched per run again | 1.27 to 1.39 |
| Groups of 16 requests instead of 64 | 1.19 to 1.33 |
| No check for long buckets under the secret seed | **1.21, 1.23, 1.30**; with random IDs 1.24 to 1.27 |

Slowing the prefetch loop by dependent multiplications gained nothing. With the insertion removed, the ratio was 1.15 where it was
otherwise 1.44. What remains is mostly the second computation of the hashes and the page, after the prefetch pass has done it.

`BenchmarkSustainedCheckouts` makes 60,000 holds per second, releases 60% with an operation ID and abandons the rest. In 16 minutes of
logged time it had no refusal. The pages grew by 128 MiB per minute and stayed at 769 MiB from the seventh, 23.9 bytes per record.
A prepare of one millisecond took 138 µs at the median and 1.6 ms at the 99th percentile. The sweep of records took 5% of the time,
and the compaction of abandoned reservations, which is not prefetched, 11%.

**Open.** Every release now takes memory for at least five minutes. By calculation, a steady 180,000 releases per second add about
1.3 GiB, which the memory criteria of the `soak` workload do not allow. One credential can also fill the table with random IDs, and
so stop new holds until the limit is raised; that needs quotas.

## Compaction loses nothing

The counts and markers of entry 2105 were a second implementation of each rule that reads an expired ticket, and lacked the seats of an
order line, the customer and the channel. That entry's fuzzer, which compares a compacting state machine with a plain one, still found
a success on one side and a rejection on the other in 225 of 2,272 histories.

| Option | Records for one order line | Verdict |
| --- | --- | --- |
| Add the seats to the markers | 2 | Nine functions would read both tickets and markers. |
| Encode the reservation, and expand it into tickets for each event or chain that names it | 6 | The customer ID takes four. |
| The same with a keyed 32-bit hash of the customer | 3 | Chosen. An event that adds a seat has the customer's ID, so the hash need only recognize it. |

The fuzzer, changed to compare every field of every result and lookup, now finds no difference in 23,900 histories.
No rule knows of compaction, lookups list such a reservation, and one of several shows is compacted too. The price is 3 records
instead of 1 for a lone line 0, 72 to 93 bytes against 56 plus 64 per seat as tickets. By calculation the default table sustains 73,000
abandoned orders per second with UUIDv7 IDs and 6,200 with others. While a compacted reservation exists, an event of the general path
whose reservation has no ticket makes one more probe; that was not timed. `BenchmarkSustainedCheckouts` has no refusal in 9 minutes of logged
time. Its pages stay at 1,214 MiB from the sixth minute instead of 769, with 40.9 million records of 31 bytes each.
