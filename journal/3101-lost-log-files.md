# 3101: A replica fetches lost log files

**Problem.** A replica repaired corrupt records, but not a missing file. With one file lost on each disk an event log was unreadable, although each op existed.

| Option | Outcome |
| --- | --- |
| An empty segment, which the repair of corrupt records fills | The replica would advertise ops that it lacks, and each response of 1 MiB rewrites the whole file. |
| One new file per lost one | Only the last lost file has known bounds. With other bounds, a file that is put back could revive replaced ops. |
| One segment with the sequence of the last lost file, built in memory and renamed when complete | Chosen. It needs no format change, and a crash leaves nothing. The cost is a limit of 1 GiB. |

It starts after the last op that the previous file proves committed, because a lost file may have replaced that file's later ops. It must end in the parent checksum of the next file.
A peer serves only the ops after its own last gap, so each replica fills its last gap first. Requests follow each other at once; at the interval of the record repair, 128 MiB would take two minutes.
The gap of a state transfer is not filled: it has no free sequence, and an event log skips only archived ops.

## The related known issues

- **A corrupt record with one replica down** (two issues). Their tests had no archive, so the only intact copy was on the stopped replica. Progress would need a state that one replica
  has computed (journal 2051), or would lose events. They now require the wait, its status and the resumption. With an archive the majority resumes, also with uncommitted ops.
- **A corrupt only checkpoint** stays listed. The lagging replica could take its ops from the store, but the catch-up reads only from peers, and an advertised first op also selects state transfers.
- **A system call on a stalled mount** stays listed. Only a child process for all archive I/O avoids it, and an S3 store has no such call.
- **An event log raises its limits** with a system op. Like ticketing's request, it takes effect in the stage that owns the table.
