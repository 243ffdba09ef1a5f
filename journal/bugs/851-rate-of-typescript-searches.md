# 851: A TypeScript client completed 30 times fewer searches

A model-run test of the client fixes found it. The README allowed one search per round trip.

**Cause.** Later calls wait for a search (journal 704), and the check of its sections (journal 617) added a second round trip.

| One client, two sections, three local replicas; two runs | 2c04144 | With both fixes |
| --- | --- | --- |
| 10,000 concurrent searches | 0.8 s; 1.4 s | 24 s; beyond the timeout of 30 s |
| Searches that get `queue_full`, of 1,000 before one confirm | 0; 0 | 539; 839 |

**Fix.** The check of the sections also reads their capacities, and the client remembers them. A search whose sections and price levels are
known, and whose seats fit the work budget twice, leaves the queue as one request without a barrier. That is decided when it leaves the
queue, so only the first search of a burst waits. The same two cases then took 1.3 s and had no `queue_full`, in one run.

**Cost.** If such a search still exceeds the budget, it fails with `work_limit_exceeded` instead of continuing out of order, and the client forgets the capacities.

**Test.** "concurrent searches" in `test/calls.test.ts`.
