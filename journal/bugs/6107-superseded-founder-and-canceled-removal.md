# Two leads about forks: a superseded founder, and a canceled removal

**Found by** reading, in a model-run test of consensus.

**A superseded process could be a founder: real.** `recordContact` preceded `isFenced`, so the messages of a resumed old process overwrote
the contact of its replica. `ForceQuorum` counted that process for its majority and as an intact disk, and compared its head instead of its
replacement's. A fenced message no longer updates the contact. `TestSupersededProcessIsNoFounder` shows it. The fix costs nothing.

**A canceled removal ends the member's stores: real, without a loss.** A fork keeps the undecided op in the log and cancels only its effect on
the members, so its execution marks the stores of the "removed" learner as left. They stay in the catalog and are still read. The learner's
catalog editor finds that its stores are not current and adds them again (`findUnrecordedStores`), as it does for a new store. This verdict
is from reading; nothing was changed.
