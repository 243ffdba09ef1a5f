# 852: Check of the ticket and client fixes

An independent model-run test of journal 600 to 629 and 700 to 708 found [850](../bugs/850-keyed-search-lost-its-first-result.md) and
[851](../bugs/851-rate-of-typescript-searches.md). The docs also omitted which tombstones the deletion of a show no longer frees.

These passed on real processes:

- Operation IDs of releases and extensions through HTTP, the commands and TypeScript, and `release --expired` with 256 seats.
- 900,000 random requests during an upgrade from 2c04144, with mixed builds, a downgrade of one replica, kills, outages of 25 s
  and 140 tombstones in one bucket. No replica diverged, and a backup from before rules version 3 restored with the archive.
  Under that version, all 72,241 redeliveries with an operation ID got `already_applied`. A first run also checked them under
  version 2, where 11,970 did not; the three that it printed were the bug of journal 609.
- Ten stops of a primary and then of its successor, ten transfers, and a stop while all backups were paused.
- The first cases of journal 701 and 707.

The retention times of an hour and of 30 days, `correct-time`, and journal 623 and 628 were only read.

| Changed test | Verdict |
| --- | --- |
| TypeScript `cluster.test.ts` | Weaker: with the sections 3 and 3, no search reached a second section. Restored. |
| TypeScript `calls.test.ts` | Weaker: it lost the failed lookup of price levels. Restored. |
| `TestIdentityBeyondTheRetentionTimeLastsAsLongAsItsShow` | Weaker: its identity was in one show. It now also has one in two. |
| `verifyDetachedTombstonesExpire` | Weaker: a permanent tombstone allowed any deadline. It must now be in the future. |
| `TestBestAvailableAvoidsARefundedSeat`, the fake of `client`, the auditor, the model of `test/promises` | As strict. They follow the fixed rules. |
| The generator | It draws more kinds of event, so a seed gives another run. |
| `FuzzRequestCost` | The same corpus and bounds. |
| `TestRulesVersion2EqualsTheRelease` | Its digests also pass in the source of 2c04144. |
| The expected rules versions of the upgrade tests, `TestDialReportsFailures` | As strict. |
| `TestNoStepAppliesTwice`, `TestRandomLossAddsLittleToAVariableLatency`, `TestFlushDoesNotWaitForTheBackgroundWriter`, `TestRegressionSeeds`, `TestRandomFaults`, required programs | Stricter. |
