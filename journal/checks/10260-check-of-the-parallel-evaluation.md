# 10260: Check of the parallel evaluation and of the seat index's arena

This check is model-run. A model that had written none of the code tested commit b7b3d973 on 8 busy CPUs. **It found no bug.**
See [10000](../10000-parallel-execution.md) for the design.

## Reading

Each thing that the evaluator reads was traced to its writers: slots, tickets, the IDs and channels of reservations, counters, the summaries of classes,
sale states, hold limits, tombstones, the records of ended holds and their limits, time gaps, and the predicted sequence. Each writer adds a key or discards all answers.
Every pointer into the arena is in the seat index or in the prefetcher's `predictionHints`, and one function drops both.

`replay.State.Close` does not free the arena. The next garbage collection does, as it did for the index of 0.6.

## Runs

The new test is `TestConcurrentSchedulesMatchSerialExecutionDuringAdministration`. Its prepares of up to 900 requests mix a sale with blocks, classes, rankings,
capacities, limits, sale states, pools, deleted and new shows, rolled-back chains, voids, channels, actors, idempotency keys and full tables. It compares
results, changes and state with 1, 2 and 8 workers against serial execution. `-sale-seed` and `-sale-seed-count` select its seeds.

A *forced* build evaluates every prepare of 8 or more requests, and always decodes and encodes on workers. By default these replays evaluated at most 14% of the requests, except those of one show.
A *resetting* build discards the index at random, makes the freed arena inaccessible, and runs the prefetch steps of a large index. Neither is committed.

| Check | Amount | Result |
| --- | --- | --- |
| The new test | 1,000 seeds; 30 with the race detector; 150 in the resetting build | Equal |
| The same with a deliberate fault: no keys for administration, no key for a class, no invalidation of the class cache | 4 seeds each | 3, 3 and 2 fail |
| Its traffic without the new flags, under rules 4 and 5, on release 0.6 and on this build with random schedules | 500 seeds | Equal results, changes, digests and state |
| The inventory's tests of the index and its comparisons with the reference model, in the resetting build | 18 tests | Pass |
| Five recordings of 0.6: as recorded with the feed, merged to 4,000 requests, and merged in the forced build | 33,000,000 requests each time | The hashes of 0.6 |
| Forced build with `--packs`: 7 shows of 13 sections of 131 seats, limit groups, carts over two shows, holds of 1 s | 860,000 requests | No violation. Replays with 1, 2 and 8 workers are equal. |
| That workload through gateways, with readers, a consumer and two kills of the primary | 437,000 requests; 38,000 with the race detector | No violation, no race |
| 320 shows of 512,000 seats created and deleted, with 9,600 changes of classes between searches, and a retention of 2 s | 3,200 prepares of holds | Resident memory stays from 189 to 204 MB |
| Machines with an index created and closed | 200 | Resident memory stays below 33 MB |
| Simulator: `ticketing` from seed 10,260,000, `ticketing-credentials` from 10,270,000 | 1,500 seeds each | All pass |

## Mistakes and gaps

- The first generator deleted almost no show, because a deletion needs a closed sale and retires the ID. Its 1,500 passing seeds are not counted above. A count of the statuses confirmed the correction.
- The first run of the 1,000 seeds reached its time limit without output. The same seeds then passed in eight processes.
- A workload file cannot have pools or administration, so those ran only in one process.
- The new test has no time gap, raised limit or dated reservation ID.
- The race detector sees neither the mapped store of a real replica nor the mapped part of the arena.
