# 2040: The operator states the end of an archive

**Problem.** `restore` accepted an old copy of an archive, and one that the cluster had left while no replica could write there. It exited
with 0 and omitted acknowledged sales. Such an archive is, byte for byte, the complete archive of a cluster that failed earlier, so no
reader can tell them apart. Five rules tried: a majority of end markers, all markers after a stop with uncommitted ops, a flag for a replica
that stopped while others served, `*.continued` files, and a test for unmounted volumes.

| Option | Result |
| --- | --- |
| A sixth rule | It cannot cover a copy. |
| Print the last time | Version 0.4 does. A script does not read it. |
| Require `--to-op` | The operator rarely knows the exact op, and a low guess discards archived ops. |
| Require a lower bound, `--expect-through` | Chosen. A low value loses nothing that the archive has. The five rules are deleted. |

No error prints the archive's own end, since a pasted value checks nothing. It gives the magnitude of the shortfall instead.

**An idle cluster** has no op near the time of its failure. A refreshed time in the end markers would need proof that its replica is not
cut off. An empty op every 10 s has that proof in its commit, and the primary already logged one while a timeout was pending. It adds
8,640 prepare headers a day.

**Other guesses that became refusals.**

| Case | Before | Now |
| --- | --- | --- |
| `--to-op` names an op of two histories | The backup's history | `--history` |
| An event log lacks ops after its first | Accepted; reads failed | `--allow-missing-events` |
| `tail --archive` on files of version 0.3 | The application was inferred from rules and a replay, but not after the last checkpoint | `--trust-cluster-file` |
| Version 0.3 restored and pruned a history | `tail --archive` printed discarded events | `--to-op` |
| A key from before a restore by 0.3, without its archive | An offset of the wrong history | No offset |

`tail --archive` needs no expected end. It prints a prefix of the log, from which a consumer resumes, and says where that ends.

**Three cases from the check in entry 2125.**

| Case | Now | Rejected |
| --- | --- | --- |
| `restore` checked an event log's files before its starting checkpoint only by name. | It reads one intact copy of each op, and of the checkpoint at which each run of ops starts, before it copies a file. Its time therefore grows with the retained log. | Running `verify`, which reads every replica's copy and fails on a corrupt one that another replaces |
| `--history` accepted the backup of any cluster if the history had an archived checkpoint. | A chain of restores and forced quorums must connect the two. The evidence is the history IDs, the checksum of a restored op, or the histories that a checkpoint records. | Only the checksums, which a prune deletes. Only the catalog, which 0.4 lacks. The search for a restored op by the 4 bytes in a history ID, which matches a long unrelated log by chance. |
| `verify` printed `CORRUPT` for a backup that only needed `--history`. | It exits with 1 and names the histories. That includes an archive with only a later history, or with a checkpoint after pruned ops. | |
