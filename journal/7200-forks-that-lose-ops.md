# 7200: Forks that lose ops in the simulator

**Problem.** The oracle had one log, so the simulated operator forced a quorum only where that lost nothing. The simulator could not show F0
([6000](6000-feed-served-lost-ops.md)), and a guard hid V4 ([6100](6100-repeated-recover-drops-the-inherited-log.md)). That guard, of 5b9ade03, went with V4's fix.

**Design.** `Options.LosesOps` gives each history an oracle. At a fork, a new reference execution and a new model execute the inherited log, so the
reference model and the sale audit keep checking, which they do not in `TestLaterHistorySeeds`. The option draws its random numbers only when it is set, so it changes no other seed.

| Mistake of the first version | Correction |
| --- | --- |
| A fork kept all sessions of its parent. | It reuses the IDs that lost ops have assigned. |
| An op was committed once a replica executed it. | A replaced history can end with committed ops that only its archive or a backup has. |
| A disk without a history ID belonged to the latest history. | It belongs to the one of its checkpoint. |
| An emptied replica kept the first cluster file. | The operator copies the present one. |

**Bugs found.** [7201](7201-stale-founder-kept-the-sales-open.md), [7202](7202-slow-clock-shortened-later-holds.md) and [7203](7203-disk-without-metadata-joined-a-fork.md).

**Not covered.** The operator imitates the calls of `admin.Recovery`, and does not run that code. A replaced history never serves again, and no fork loses a committed
change of the members. A majority is lost only in a run without a corrupted disk so far.
