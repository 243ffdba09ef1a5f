# 1250: A tentative checkpoint lost acknowledged events

**Found by** a model-run check of an unreleased fix for entries 579 and 580. A primary with a corrupt record or chunk offered its
state with uncommitted ops, and the installation counted as the backup's vote.

**How it showed.** On real processes, an event log with an archive resumed that way, and the primary's damaged disk was replaced.
53 of 100 acknowledged events were gone. Without the corrupt byte, none were.

**Causes.** A checkpoint holds no prepare, so those ops were committed with one copy. Any application's change feed and archive
depend on that copy. Also, the backup inferred that a checkpoint was committed from the sender's commit op. If a view change replaced
the ops during a slow read of the manifest, it installed state that never committed. That showed only in the simulator.

**Fix.** The change is undone, with its edit of the simulator's oracle. The second cause needed only a flag, but the first is
inherent in a vote without the prepares.

**Cost.** The outages of entries 579 and 580 are open again.

**Tests.** `TestOpCommitsOnlyInTheLogsOfAMajority` and `TestStateTransferInstallsNoOpThatAViewChangeDiscards` fail with the change.
The real case now acknowledges nothing until the third replica starts, and loses nothing.
