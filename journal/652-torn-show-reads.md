# 652: Reads of a show and of its seats returned states that never existed

Found by a model-run test of the HTTP API, the commands and the access rules, and by a model-run check of recorded
client histories. A show with one moving ticket had 0 or 2, and most pages of seats contradicted their own counts.

**Cause.** Settings, counts, states and classes came from separate requests.

**Fix.** `readConsistently` repeats a read until one state answers all its lookups: one request, or above 64 lookups a
replica's state after a logged lookup. While only replicas of 2c04144 answer, a large read stays as it was.

**Open.** `packlog lookup` has only the binary protocol, so above 64 lookups it still reads in parts. Repeating until
two reads agree would never end during a sale.

**Cost.** Up to three more commits per read. A large read needs a replica's admin address, and shares the slots of the
lists.

**Test.** `TestShowIsReadFromOneState`, `TestSeatPageIsReadFromOneState`, and for the command
`TestKnownBugLookupCommandReadsALargeShowInParts`. Reruns on real processes found no wrong answer in 1,709 reads of a
show and as many pages.
