# 9302: Two seeds whose runs exceed what the oracle assumes

Found by a run of 45,000 new seeds at d50471da. A third failure, seed 7610948 of `ticketing`, was a bug of the product. The oracles are unchanged, so such a run can fail again.

| Seed | Run | Verdict |
| --- | --- | --- |
| 17610411 of `ticketing-promotions` | An isolated replica forks with `ExcludesOldDisks`, from a delayed message of a founder. 2 ms earlier, that founder and a third voter have committed op 61 in a new view. `MayLoseRequests` is false. | No replica can know of a commit after the last message that it has received. The fork never commits an op, and the next one pauses the sales. The oracle excuses a parent that resumes after the fork, but not one that resumes during that delay. |
| 7611039 of `eventlog-diverging` | Replica 0 is damaged, executes op 101 and is replaced. Replica 2 is then damaged, and computes the same wrong hash for that op. The delayed report of the first and the report of the second outvote the intact replica, which exits. | Two of three replicas have the same damage at one op, which is beyond the assumption of a minority. The injector counts damaged replicas at one time, not at one op. |
