# 3060: The benchmark's time around the load, and its gaps

## Time

`tour` has 42 s of load and took 96 s on 24 cores.

| Step | Seconds | Limit |
| --- | --- | --- |
| Start of the cluster; the venue | 1.2; 2.5 | |
| 111,000 connections; log reserves | 13; 3 | Half of a generator's time is the key exchange and the certificate check, as in a real client. |
| Final read and comparison of the replicas | 5 | |
| Check 7: a backup; its restore; the restore from the archive; the deletion | 2; 3; 21; 3 | One thread executes the whole run again. |

The two restores now run at the same time. The replay cannot be shorter than the apply thread's work, and during the load it would take a CPU from
the measurement. So `--no-restore-check` omits check 7 in a series of timed runs, which saves 26 s. Resumed TLS sessions would shorten the setup,
but the public client has none.

## Gaps with HTTP clients

[Entry 2291](checks/2291-check-of-the-benchmark.md) accepted every gap in the positions, because a lookup without a session executes each time that it is logged.
That hid a second execution without an effect.

| Option | Verdict |
| --- | --- |
| Gateways count the lookups that they transmit | Only an upper bound, and lost with a killed gateway |
| A replica's metric | A restart or a rollback counts ops twice. |
| A counter in the replicated state | A format change for a benchmark |
| Count the lookups in the archive | Chosen. It is exact, and both workloads with HTTP clients have an archive. |

The gaps may total at most the archived lookup events minus those in the history. Without an archive, a run with gaps reports check 2 as not tested.
