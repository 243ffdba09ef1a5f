# 610: A limit group counted a show without a limit

Model-run tests of the ticket rules and of recorded requests found it. Its tickets caused `customer_limit_exceeded` in
another show.

**Cause.** Removing a limit left the tickets linked to their customers, and the count of an anonymous reservation ignored
limits.

**Fix.** A customer at the limit has such tickets unlinked. The counts of anonymous reservations and of transfers skip those
shows.

**Cost.** It needs rules version 3. A rejection in a group walks up to 1,024 tickets, which is metered.

**Evidence.** `TestLimitGroupCountsOnlyShowsWithALimit` failed before. On three replicas, both cases now get `ok`.
