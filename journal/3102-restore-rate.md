# 3102: The rate of a restore, and the archive's cost

**Problem.** A restore should replay 2,000,000 requests/s. One thread decoded, admitted and applied, and another read the objects.

**Profile** of `packlog restore` from op 1, in % of its CPU time. `deployed` has 2,150,000 requests with 19 million events, and `tour` 2,050,000 with the import of its venues.

| Stage | `deployed` | `tour` |
| --- | --- | --- |
| Read, decompress and verify the objects | 14 | 7 |
| Decode the packs | 11 | 8 |
| Apply | 59, of which 34 are the inventory and 17 its prefetches | 68, of which 25 are the labels of the import |

**Roofline.** Apply is serial. It takes about 0.85 µs per request of `deployed`, or 100 ns per event, which bounds the rate at 1,200,000/s. The target needs 57 ns per event.

**Attempts.** Seconds for the whole command, with its checkpoint; three alternating runs on a shared machine.

| | `deployed` | `tour` | Outcome |
| --- | --- | --- | --- |
| Before | 2.51, 2.15, 2.48 | 5.12, 4.29, 4.53 | |
| 1. Decode, admit and apply on a goroutine each | 2.10, 1.96, 2.37 | 4.15, 4.07, 4.09 | Kept: 1,030,000 and 500,000 requests/s, for 10 to 25% more CPU time |
| 2. And no prefetches, which were a quarter of the last stage | 3.58, 3.58, 3.84 | 6.24, 6.19, 6.05 | The cache misses cost four times as much. |
| 3. And no digests of results or cached replies | 1.66, 1.63, 1.95 | 4.01, 3.79, 4.42 | Rejected: 1,300,000/s, but changed results go unnoticed, and the state hash differs. |

The target is missed. What remains is the state machine's own time, which also limits a replica. A restore without a backup starts at the newest archived
checkpoint, so its duration depends on the size of the state and not on the length of the log.

**The archive's cost** in `deployed` at 400,000 requests/s is not settled. On a busy machine, where the generator lagged by 13 to 98 ms, two alternating
runs had a p99 of 227 and 214 ms without an archive, and of 236 and 185 ms with one. Its lag was 0.5 s in both.
