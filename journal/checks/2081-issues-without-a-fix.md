# Check of the issues that have no fix

An analysis of the known issues of release 0.4 claimed that 16 of their tests show nothing that code can fix. A model
that wrote neither the code nor the analysis tried to refute each claim, by reading the test and looking for a rule that
answers both runs correctly. It built none of these rules. Every claim stands.

| Issue | The run that looks the same | Attempted fix, and why it fails |
| --- | --- | --- |
| A machine is restored with its memory | That replica pauses, while one peer lags and the other fails | Verify again after each pause. The restored clock shows no gap, and the lagging peer sees only a partition. Commits on all replicas would work, but tolerate no failure. |
| An old process resumes beside an old disk | One replica pauses and one restarts | Fence by generation. Only the copies and the absent replica know the new ones. Two of three disks are bad. |
| A process from before a forced quorum serves with uninformed peers | The forced replicas are only cut off | Make the forced quorum intersect every majority. It is then an ordinary recovery, which cannot run in that outage. The two can only be made to refuse each other. |
| A superseded trusted process completes its verification | None is needed | The same model finds no violation that a client can see. |
| A bootstrap without any trace | The first bootstrap | Refuse by the age of the cluster file. A first bootstrap can be late, and a second one early. The history IDs differ, so old offsets are refused. |
| State outside the store | A field that is only a statistic | Replay from the previous checkpoint, and compare. In the test that replay gives equal results: the loss shows only in an event that has yet to arrive. |
| An append without a key is repeated | Two equal appends | Deduplicate by content, which loses events. A key that the library draws ends with its process. |
| An abandoned HTTP write applies later | A slow write beside another caller's | Cancel it when the connection closes. The pack may have left, or a proxy may deliver the request later still. The order is linearizable. |
| A sale that ended under 0.1; a show that 0.2 deleted | The ID was never used | Rebuild the records from the log. No replica need have those ops, and the replicas would compute different states. |
| A retry of an adjacent hold of 0.2 | A request for a part of one hold of 0.1 | Answer `repeated`. The caller would then take two seats for one. The conflict claims no success, and ends with the hold. |
| A retry of a hold of 0.3 after a higher hold limit | The first hold named the old limit as its timeout | Remember the old limit when it is raised, which the new rules could. That fixes the retry, but gives `repeated` to the other run, whose hold is shorter than it asked for. |
| An operation ID of 0.3 with other fields; a chain with other unconfirmed holds | A true redelivery, after the seat was refunded or released | Compare with the current tickets. They may be gone, and a conflict would make the caller repeat an applied operation under a new ID. |
| Colliding user data of a sale of 0.3 | A true retry | Refuse each match by the short hash. That is wrong for every true retry, against one in 2^32 reuses of an ID. |
| An import that was interrupted under 0.3 | An operator has blocked those seats | Unblock them, which sells blocked seats. The import reports their number instead. |

Two more issues break no promise:

- A retry after the key window is a new request. An opaque key has no age, and memory is bounded.
- Zeros over the end of a log are a bad disk. After a restart the watermark detects them. After a reboot the replica
  needs a recovery, whose peers include one that has the op. So a loss needs a second bad disk.

The assumptions are in `docs/reference/guarantees.md`, the contracts on the page of each interface, and the rows about
old data in `docs/guide/upgrade.md`.
