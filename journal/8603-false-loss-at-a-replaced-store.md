# 8603: The replacement of the only store recorded a false loss (rest of A12)

**Found by** a model-run test of the operator's tools.

**Effect.** Ticketing lost its only store while two logs had every op. The third replica had a short log, and recorded the new store first. The catalog then had an
"Accepted loss" of the earlier ops, nobody uploaded them, and `tail` later omitted 2,230 of 12,945 sales with exit code 0.

**Cause.** The first store gives up the ops before its start, and one replica decided that start from its own log.

**Fix.** It asks every peer for the first op that the peer can archive, and takes the lowest. It asks only if it would give up a required op.
A peer without an archive does not count: it recycles its log before a rolling restart reaches it, and those ops would stay missing.

Considered: only a replica whose retention has determined its oldest op proposes a gap. A small disk has such a log too, and it may be far shorter.

**Test.** `TestFirstStoreGivesUpNoOpThatAPeerCanArchive`.

**Cost.** While a member is down or runs 0.5, a log that has recycled ops does not record its first store, and `status` says so. The uploads continue.
