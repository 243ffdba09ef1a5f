# 276: The address space of the undo log

The tables of rules version 2 added 31 GiB of address space, so a replica that ran 2924e55 under an `RLIMIT_AS` of 192 GiB no longer
started. The undo log reserved 32 GiB, although it exceeds its limit of 256 MiB only before the snapshot's reader has started.

It now reserves twice that limit, and further entries go to heap segments of 1 MiB. A mapping leaves 1 GiB to the heap instead of 8; a
replay still leaves 8.

| Default limits, 10 million seats | Peak size of a replica |
| --- | --- |
| 2924e55 | 172,514 MiB |
| Before | 204,123 MiB |
| Now | 171,957 MiB |

`TestReplicaRunsInTheAddressSpaceOfTheEarlierRelease` runs a replica under the first figure. With a `max_seat_count` above 2^26 the
ceilings grow and the saving does not, so such a cluster needs more than it did. So does each replay: about 165 GiB instead of 133.

## A reservation by the current limits

It is still not built. The lengths of the arrays decide results and checkpoints, so they would keep the ceilings and map only a prefix
at fixed addresses. Reads have no guard, so each array would need a proven bound on the indexes that it reads. A raise would also need
every replica's consent before it is logged, or it could stop all of them at once ([271](271-optional-parts-stop-nothing.md)).

## The bound in version 0.5

The table of ended holds ([2010](../2010-ended-holds.md)) reserves 25,937 MiB for its ceiling (31,061 with wider keys), and failed that test. The bound of
version 0.2 left 557 MiB, less than the table's default limit needs at any ceiling, and no released ceiling can be lowered. That bound
had already put a digest into the table of pool expiries (616) and blocked a fix (946). It is now given up, with an upgrade step.
`TestReplicaRunsInTheDocumentedAddressSpace` has the same steps under the figure of the manual, so growth still needs a visible decision.
