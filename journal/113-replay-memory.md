# 113: The memory of change feed replays

Replays raised a replica's RSS to 2.6 GiB (entry 105). Nothing was changed but the sizing advice.

In one `soak` run at 200,000 requests/s from 6,000 clients, a replica had 706 MiB, 1,188 MiB with one snapshot stream and
1,551 MiB with two. The samples are 4 s apart and include the growth of the live state. So a replay costs about one copy of
the state, as designed. Ten million sold seats take 826 to 1,226 MiB and a replica without consumers up to 1,754 MiB, so
even one copy exceeds 2 GiB at that size.

| Option | Why not |
| --- | --- |
| One replay at a time instead of two | Still above 2 GiB, and a slow consumer then blocks every other snapshot on that replica. |
| Leave the sessions out of the copy | They decide which requests apply. |
| Map the copy from a file | The pages still count while they are used, and their write-back competes with the log. |
| Replay in another process | The machine needs the same memory. |
| Always record, and read snapshots from a checkpoint in pieces | The only one that meets the bound. Every cluster would pay for recording (entry 043), and listing tickets needs random access to several arrays. Not built. |
