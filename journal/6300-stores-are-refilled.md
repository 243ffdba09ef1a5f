# 6300: A9, A9b, M5: a new store never got the earlier ops

**Found by:** Model-run tests of the archive and of the members.

**Symptom.** With a store on each machine, replacing the machines one at a time left 77,000 of 600,000 events, and `status` was healthy before each step. The
same happened with two shared stores, with new members, and after the promotion of a region.

**Cause.** A state transfer skips the ops that any store has, the uploader fills gaps only from its own log, and `status` reported only the ops that all
replicas lack.

**Fix.** Each replica computes the required ops that each of its stores cannot replay alone, reports them, and copies them from the stores that it can read or
from its peers' (`changefeed/store_refill.go`). It copies backward, so that the next op's parent checksum proves each object, and keeps the history in each
name. `status` is degraded meanwhile; before rules version 5 that is a notice, because a peer of 0.5 serves no objects.

Not built: a state transfer that includes the archived ops, which would keep a replica from voting for hours and repair no existing store. One refiller per
shared store: a copy of a store has the same ID, so each replica must check what it sees.

**Tests:** `TestEveryEventSurvivesTheReplacementOfEachMachine`, `TestEveryEventSurvivesTheReplacementOfEachSharedStore`,
`TestIncompleteCopyIsAProblemExceptDuringAnUpgrade`.

**Cost.** `status` is healthy only after the copy, and after the first listing of a start. A new store needs room for the whole retained archive. Each replica
of a shared store reads the source. Two admin routes are new; no format changes.
