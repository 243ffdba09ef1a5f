# 123: Sessions leave the apply thread

## Problem

After 121, sessions and the executor's own loop were a third of apply. With 256 pipelined sessions apply was 16 ns per event
*slower* than with 60,000. A burst from one session defeats the prefetch of its reply's location, because the requests before it have
not yet advanced the segment.

## Change

Whether a request is new, and where its reply goes, depends on sizes and never on results. So a stage before apply decides both, on
the decoding thread. Apply only writes the results to that location, or reads a duplicate's. The session table and the content of
the replies are separate arrays, and the store allows one writer per array. No later job starts while a checkpoint's prepare is in
the pipeline; without that wait the simulator finds differing state hashes.

Median ns per event in `BenchmarkOnSale`, three runs side by side; apply, and decode with admit in parentheses.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| `LoadRange` prefetches six lines without a branch, repeating the last | 256 sessions | 129, 132, 126 | 124, 124, 117 |
| | 60,000 sessions | 110, 110, 113 | 101, 105, 105 |
| Admission stage | 256 sessions | 121, 124, 119 (40) | 97, 98, 101 (52) |
| | 60,000 sessions | 102, 97, 95 (34) | 96, 92, 94 (43) |

With 60,000 sessions on one thread the stage costs 3%, because a record and its reply no longer share lines, and a session takes 64 more
bytes. In a saturated cluster on tmpfs apply now takes 400 ns per request, against 530 after 121 and 650 before it (one run each).

## No gain, or too little

| Attempt | Result |
| --- | --- |
| Groups of 24 or 128 requests for the inventory's prefetch passes | 119 and 115 against 114 |
| Prefetch stores the section's index in the command for Execute | 2 to 5%; dropped, because Prefetch would write |
| Seats prefetched one group earlier, four addresses per executed request | 95, 92, 95 against 85, 88, 83: slower, as in 022 |
