# 625: One client's searches delayed all others (partly open)

A model-written review of release 2c04144 found it. A model-run test then measured 1.4 to 1.6 s for holds in another show,
beside 200 connections that searched a section of 8,192 seats with classes.

**Cause.** Such a search had no scan weight, and weights limited each connection, so 200 windows added up.

**Fix.** Every search and count has a scan weight of at least 32, which covers the largest filtered scan outside the weight hint. The
connections of a gateway loop share 72,000 of it, round robin. Each keeps 256 to itself, so a buyer's request passes the queue,
unless it is the first search of a large section for its quantity and second. A
lower threshold for the hint was rejected on paper: an ordinary venue would set most of its 64 bits.

**Cost.** Beyond those allowances a loop has at most 2,250 searches in flight, or 288 of large sections, or 8 that are the first of their
section, quantity and second. That starved ordinary searches, so the budget now grows ([1220](1220-scan-budget-starved-searches.md)).
`Admission` has a new optional function.
In three runs of `stadium` each, the peak's p99 was 6.5 to 37 ms before and 7.7 to 12 ms after, against its bound of 6.

**Tests.** Without the fix, `TestConnectionsShareOneScanBudget` has 40,128 searches in flight instead of 2,304.
`TestScanWeightCoversFilteredSearchesOfEverySectionSize` replaces the expected failure that required different weights for 64 and 8,192
seats. Both now have the weight of the larger, and the new test compares weights with the metered work.

**Rerun** on real processes, once each on an overloaded machine: the holds took a median of 1,617 ms before and 209 ms after.

## Why it stays open

`TestKnownBugWindowOfOneSessionExceedsTheScanBound` requires execution alone to bound the scans of 64 requests, as a gateway without a
current hint would need. The manual promises that `work_limit_exceeded` counts only the same request, and that its first event always fits.
So execution must run the first scan of each of the 64 requests, and the bound has room for about one of the largest size.

The attempt: with the shared debt of rules version 1 under version 3, the bound holds, and `TestScansOfOtherRequestsRejectNoEvent` fails,
because another caller's hold is rejected. That trades a delay for a wrong answer, so it was dropped.

The allowances still add up (`TestKnownBugScanAllowancesOfManyConnectionsAddUp`). In one run on real processes, 8,000 connections with 8 searches
each delayed another client's holds by a median of 1,040 ms. A budget per credential is left to try. By reading, light HTTP requests add up too.

Left to try: a primary that delays the packs of a gateway by their metered work, which would cover gateways of 2924e55 and stale hints. By
reading, expensive requests without scans also still add up over connections. No test shows that, and a fixed budget for them would cap
ordinary throughput.
