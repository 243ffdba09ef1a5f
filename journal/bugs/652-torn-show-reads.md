# 652: Reads of a show and of its seats returned states that never existed

Found by a model-run test of the HTTP API, the commands and the access rules, and by a model-run check of recorded
client histories. A show with one moving ticket had 0 or 2, and most pages of seats contradicted their own counts.

**Cause.** Settings, counts, states and classes came from separate requests.

**Fix.** `readConsistently` repeats a read until one state answers all its lookups: one request, or above 64 lookups a
replica's state after a logged lookup. While only replicas of 2c04144 answer, a large read stays as it was.

`packlog lookup` reads a large show or section over HTTP if it has a cluster file; a section has its own route for that. Otherwise it repeats its
requests until their `Sequence` values show that nothing ran between them, or until 32 reads agree. Each read has a new
random order. If no state had the results, then at each position of a read at least one lookup would differ from them. At most half of
all orders avoid those lookups, so 31 further reads agree with a probability of at most 2^-31.

**Failed attempts.** Reads in one order accepted changes that were undone in step with them. The first condition alone never held for
300 sections or 30,000 seats with classes, beside 100,000 requests/s for other shows: a gateway limits what one connection has in flight.

**Cost.** Up to three more commits per read. A large read needs a replica's admin address, and shares the slots of the
lists. Without HTTP, the command fails for a large show or section during its sale.

**Test.** `TestShowIsReadFromOneState`, `TestSeatPageIsReadFromOneState`, and for the command
`TestLargeLookupShowsAMovingHoldOnce`, `TestLargeLookupRefusesChangesThatRepeatWithEachRead` and `TestLargeLookupShowsNoPartOfAnExpiry`.
Reruns on real processes found no wrong answer in 1,709 reads of a
show and as many pages.

`TestLookupOfAllSeatsEndsDuringTheirSale` failed before a section had its route. On real processes, with four moving holds in a section
of a million seats, both lookups failed before, and all four had the four holds after.
