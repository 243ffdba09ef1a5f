# 6076: `archive remove` passed while the replica that knew of damage was silent (N-final-1)

Found by a model-run test of 6069.

**Effect.** With that replica stopped or paused, the old store was removed, and `tail` printed 38,634 of 300,000 events.

**Cause.** One answer that showed a copy made the others unnecessary.

**Fix.** The removal of a store that a member has left needs the answer of that member. The store of a lost machine is still current, so its removal
needs none.

**Tests.** `TestArchiveRemoveAfterAMoveNeedsEveryReplica`.

**Cost.** A move cannot be finished while a replica is down.
