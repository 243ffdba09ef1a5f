# 1234: Independent check of the result agreement

A model-run check of the fixes of 792, 793, 814 and 1060 to 1062. It found 1230 to 1233.

**Without a violation, on separate processes, before those fixes.**

- A library ledger with a model, under kills, pauses, partitions, erased disks, upgrades and restores from archives. Two runs
  began on 2c04144: 3 replicas with a `ChangeRecorder`, and 5 under `RunReplica` without one.
- `bench --application eventlog --random-faults` with 3, 4 and 5 replicas at 3,000 requests/s.
- A bare majority with a restarted backup, and the feed of a replica that runs alone.
- A slow feed replay completes, but took 39 s against 15 s on 2c04144.

**Only read.** Copied checkpoints, writes through `GetRange`, shifted array IDs and added recorders. A revert to 2c04144 was not run.

| Changed test | Verdict |
| --- | --- |
| `startDisagreeingCluster` | As strict. The acknowledgement that it awaited was the bug. |
| `oracle.checkResults` | The same comparison, and without the exemption of an empty list. |
| The three former known-bug tests | Each requires the corrected behavior. |
| "change without a majority" | The same assertion. Its range now always follows the outage. |

**Open entries.** The proofs of 792 and 1060 hold for a restart with no event after the checkpoint. 793 and 802 each name a fix
that is left to try, and 802 has had no attempt.

**Leads, from reading.**

- `hasMajority` counts the primary itself even if its state is an unconfirmed copy.
- A diverged replica that installs a checkpoint keeps its withheld changes in memory, and may then serve them.
- A checkpoint that a diverged replica has archived may make a correct trial replay fail.
