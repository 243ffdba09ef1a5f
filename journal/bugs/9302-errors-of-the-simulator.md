# 9302: Seeds that showed errors of the simulator

Found by runs of new seeds, the first two at d50471da and the third at 62ef9404. Another failure, seed 7610948 of `ticketing`, was a bug of the product. A model that had written none of the code checked the first two traces, and proposed their corrections.

| Seed | Run | Why no promise is broken | Correction |
| --- | --- | --- | --- |
| 17610411 of `ticketing-promotions` | An isolated replica forks with `ExcludesOldDisks`, from the delayed message of a killed process. 2 ms earlier, its successor and a third voter have committed op 61 in a new view. `MayLoseRequests` is false. | No replica can know of a commit after the last message that it has received. The fork never commits an op, and the next one pauses the sales. | A fork that never serves must flag the ops that were committed at its command's survey, instead of at the fork. One that serves must still flag every lost op. |
| 7611039 of `eventlog-diverging` | Replica 0 is damaged, executes op 101 and is replaced. Replica 2 is then damaged, and computes the same wrong hash for that op. Their reports outvote the intact replica, which exits. | A majority has computed that hash. | The injector damages a minority at each op, and not only at each time. |
| 7630392 of `ticketing-forks` | After five forks, a replica returns to an old disk without metadata and checkpoint. It replays op 12, which only the first history has committed. | That is its own committed log, and it stays recovering. | The oracle identifies the history of such a disk by its log, instead of assuming the latest. |

Seed 7650075 of `eventlog-forks` was first taken for a known issue of the product. It is another error of the simulator: see [10142](10142-simulated-operator-forgot-its-forks.md).
