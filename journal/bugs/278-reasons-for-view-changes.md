# 278: The reason for a view change

On separate machines, fresh clusters changed their view within about a second of the bootstrap, and no log said why. None of those changes
logged a handover, and the old primary was the last to notice. That suggests a pause of its event loop, which still executed small prepares
([274](274-execution-time.md)). Each view change now logs the reason for the replica's vote and the longest recent pause of its own loop.

Three processes on one machine, a fresh cluster for each run:

| Load | Runs with a view change | Longest pause of an event loop |
| --- | --- | --- |
| `packlog bench`: 10,000 sections, then 30,000 requests/s | 0 of 12 | |
| 10,000 sections, a first sale, chains of 8 to 64 `set_capacity` to 2^20 seats, a checkpoint | 0 of 30 | 17 ms |
| The same at a load average of about 60 | 0 of 30 | 39 ms |
| The same, with execution on the event loop | 1 of 15 | |

So one machine hardly shows the old fault, and separate machines have not been measured since. The timeout is 50 ms.
