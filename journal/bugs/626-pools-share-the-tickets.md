# 626: Pools can use up the tickets of all shows (open)

A model-written review of release 2c04144 found it. The pools of each show may take half of the free tickets, or all of them
while the show is alone.

**Cause.** A pool's capacity is not reserved when it is created.

**Fix.** None was built. Reserving it refuses the oversized pools that 2c04144 accepts, and a smaller quota refuses sales
that it makes ([275](275-shares-of-tickets-and-streams.md)). It cannot happen while the limit of `tickets` covers the
capacity of all sections and pools.

**Evidence.** `TestKnownBugPoolsOfSeveralShowsUseUpTheTickets` shows it. It was not run on real processes.
