# An unchanged manifest enlarged a pool

Found by a model-run test of the import fixes. A pool had 700 public and 300 presale tickets, and an operator moved 100
to `press`. The same file then raised the total to 1,100. 2c04144 kept 1,000.

Cause: Entry 726 added omitted allocations to the total, although the lines may already count their tickets.

Fix: A file that would enlarge a pool, and omits an allocation that has tickets, is refused before any change.

Cost: such a file needs a line for each allocation. Two inputs of `TestOmittedAllocationsKeepTheirTickets` asserted that
growth. They now have fewer public tickets, and the new test expects the refusal of both kinds.

`TestOmittedAllocationNeverGrowsAPool` fails without the fix. The original case, rerun on real processes, no longer
shows the bug. Neither does that of entry 726.
