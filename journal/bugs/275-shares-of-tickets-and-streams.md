# 275: Shares of the tickets and of the feed

## Tickets

The limit of `tickets` is at least that of `seats`, so seated sections cannot exceed it. A pool may have 2^30 tickets, so the holds of
one show could fill the table for all shows.

| Option | Verdict |
| --- | --- |
| Count a pool's capacity when it is created | It refuses existing pools that are larger than the table and never sell out. |
| The quota of tombstones ([221](../221-tombstone-quota.md)) | Sold seats stay. At half of the table, each show of a healthy cluster would drop to its equal part. |
| A quota for each pool | It needs no counter, but a show with 25 pools still takes the default table. |
| **A show's pools may have as many tickets as stay free** | Chosen, unless the show is the only one. Only pool tickets change the counter, so a seated hold does no more work. |

Each further flooded show halves the rest. A show that was alone may have taken all of it before the next one is created.

`TestPoolsOfOneShowLeaveTicketsToOtherShows` and `TestPoolQuotaCountsTheTicketsOfEarlierRules` were seen to fail without the rule.

## Streams and replays

One consumer could take a replica's 32 streams and 2 replays, and a node's 16 streams over HTTP.

| Option | Verdict |
| --- | --- |
| Half of each limit for a credential | Consumers that share a credential would lose capacity at the upgrade. |
| Evict a stream of the largest holder | A stream that is blocked in a write keeps its copy of the state for up to a minute. Not built. |
| **The old limits apply to each credential, and the totals are 64, 3 and 32** | Chosen. A replay still needs free memory. |

A node names its HTTP caller's credential to the replica, so more gateways give a consumer no more streams. Two credentials together can
take everything, and a cluster without TLS has only one. The tests are `TestOneCredentialLeavesStreamsAndAReplayToOthers` and
`TestStreamsOfOneCredentialLeaveStreamsToAnother`.
