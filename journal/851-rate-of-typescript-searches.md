# 851: The TypeScript README understated the cost of a search

A model-run test of the client fixes found it. The README allowed one search per round trip.

**Cause.** Later calls wait for a search (journal 704), and the check of its sections (journal 617) added a second round trip.

| One client, two sections, three local replicas; two runs | 2c04144 | Now |
| --- | --- | --- |
| 10,000 concurrent searches | 0.8 s; 1.4 s | 24 s; beyond the timeout of 30 s |
| Searches that get `queue_full`, of 1,000 before one confirm | 0; 0 | 539; 839 |

**Fix.** The README states the round trips. The cost stays: a client cannot know whether a search will exceed the work budget, so
a pipelined call could overtake its continuation. No test covers the rate.
