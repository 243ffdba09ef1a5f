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

## Runs

Each is `go test ./internal/simulator -run TestSeedRange -timeout 0 -application APPLICATION -seed FIRST -seed-count COUNT`.

**Reverted fixes,** at 031b03e1, with `ticketing-forks` 1 to 60, which `TestLossyForkSeeds` runs too:

| Bug | Revert | Result |
| --- | --- | --- |
| F0 | `Feed.BeginHistory` and `removeReplacedOps` return nil at once. | Seed 57 fails: "consumer-2 gets op 13 with time ..., which is not that of the committed op". An earlier draft failed in 7 of 100 seeds. |
| V4 | `ForceQuorum` does not compare its head with the selected head. | 17 seeds fail, from 3 on: "forks at op 40 of view 8 without AbandonsInheritedLog, but an earlier command has selected op 54". |

**New seeds.** No single commit has passed 20,000. These 24,230 ran on three commits, and have about 11,400 forks that lose committed ops.

| Commit | Applications | Seeds | Count | Failed |
| --- | --- | --- | --- | --- |
| 031b03e1, with the founder's check of 7203 | Both `-forks` | 7200000 to 7203499, 72000000 to 72003249 | 13,500 | 3 |
| 55460b97 | Both `-forks` | 7300000 to 7302249, 73000000 to 73001999; the event log to 73002249 | 8,750 | 2 |
| 1ea1412d | Both `-forks` | 7500000 to 7500749 | 1,500 | 0 |
| 1ea1412d | `ticketing-promotions` | 7400000 to 7400479 | 480 | 0 |

Each failure was a timeout, and none a loss or a wrong answer. Each seed passed on its commit with only the correction below.

| Seeds | Cause | Correction |
| --- | --- | --- |
| `ticketing-forks` 72000495, `eventlog-forks` 72002897 | A delayed call began a fork after the operator had finished, and nobody emptied the replica that stayed behind. | Checked with an operator who empties it. The committed one ends such calls with the faults instead. |
| `eventlog-forks` 7201153 | The refusal of 7203 began at a later start. | The operator empties that disk after 15 s. |
| `ticketing-forks` 73000591 | That refusal stopped the cluster, although the disk had its peers' last op. | It joins (a7336c8d). |
| `eventlog-forks` 73002044; `ticketing-forks` 7302254, of an unfinished range | The delayed start of an absent replica undid a later stop. | 1ea1412d |

**Not covered.** The operator imitates the calls of `admin.Recovery`, and does not run that code. A replaced history never serves again, and no fork loses a committed
change of the members. A majority is lost only in a run without a corrupted disk so far.
