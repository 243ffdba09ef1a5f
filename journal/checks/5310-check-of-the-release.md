# 5310: An independent check of the last speed changes and of the promises

## A stale read

The timeouts of a primary exclude its own pauses. One that was cut off with one backup of five replicas, and paused for under a second, resumed without a step-down.
That backup then dated an old state as current. The simulator showed it; by calculation a map or its counts could be about 2 s old instead of 1 s.
Since a1996d0a a backup dates a read by its own contact with a majority too. So one that reaches only the primary, and no majority with it, refuses reads.

| Change | Check | Result |
| --- | --- | --- |
| [Cached views](../5220-reads-in-an-overload.md) | Five runs of `test/promises` with pauses, partitions, new voters, a promotion and the upgrade; three had the fix | No violation. The changed tests are as strict. |
| Reused HTTP requests | About 50,000 requests beside streams and truncated requests, and one run with faults, under the race detector | No mixed data and no race |
| [Paced expiry](../5120-mass-expiry.md), ended holds | 10,000 new seeds against the model | No difference |
| Reports to backups, the results file, the discarded log | Reading only | No finding |

## The promises

The [whole check](../../CONTRIBUTING.md#check-the-promises) ran once on a1996d0a, with seeds 101 to 116. **15 runs passed, and seed 112 failed `idempotency_key`.**
In an event log after an upgrade, a prune and a fork, three repeated keys from version 0.4 returned the right sequences without their offsets.
[5250](5250-seeds-of-the-release.md#the-promise-check) has the fix and the later runs.

The runs had 303 faults, 92 outages and 16 forks. 2,254,431 requests were acknowledged, 148,972 not applied, and 428,944 had an unknown outcome.

**These [guarantees](../../docs/reference/guarantees.md) are outside those 16 runs:**

- Equal results with a diverging replica, and `trust-state`.
- Wrong or jumping clocks, suspended holds and `correct-time`.
- The fence of a resumed old process, and the refusal of another bootstrap's history or of tmpfs.
- Torn writes and a lost disk cache.
- Clusters that start with four or six replicas, and most cells of the table of when service resumes.
- Credentials after a promotion, a forced quorum beside standbys, and lookups near a fork that may lose requests.
- The staleness of a map under a partition and a pause together, which only the simulator checks.
- Clients of version 0.4 and of other languages, S3, and the scenarios that the check does not name, such as `overload` and `write_deadline`.
