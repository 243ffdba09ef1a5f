# 125: What bounds pipelined clients after 120 to 124

`packlog bench --workload workloads/pipelined.json --find-max-rate --rate 1200000`, alternating on an otherwise idle machine, gives
1.52, 1.73 and 1.73 million requests/s at 0e75e81, against 1.03, 0.95 and 1.08 million at c555a25. **The target of 2.5 million is
missed.** That range of commits also has the pinned loops, the recycled buffers and the changes to prefilling.

A steady 1.7 million for 8 s, with nine checkpoints per run, had a p99 of 21, 18, 15 and 60 ms. Some search steps near that rate had
over 100 ms while a higher rate did better. The steady runs did not reproduce that, and in the worst of them no stage or loop iteration of the
primary took 15 ms, so the cause is unknown.

| Bound | Per request | Ends at, millions of requests/s |
| --- | --- | --- |
| Apply thread | 400 ns, and a wake-up per prepare | 2.3 |
| Primary's loop, half of it sending | 430 ns, before buffers were recycled | 2.3 |
| Decode and admit | about 330 ns | 3.0 |
| One disk for three replicas | 3 × 230 bytes, at 1.2 to 2.0 GB/s for extending writes | 1.7 to 2.9 |
| Eight generator threads | 2.3 µs | 3.5 |

Saturated runs reached 1.8 to 1.9 million on disk and 2.2 on tmpfs (1.15 in one tmpfs run on a fresh machine). A client may have 64
requests in flight, so every pause of a few milliseconds queues requests, and the queue drains only at the difference between
capacity and load. The highest rate with a p99 of 20 ms is therefore about 80% of saturation.

## Threads

Each replica's threads waited for a CPU for 0.5 to 0.7 s per second, beside idle CPUs. p99 in ms at 1.8 million requests/s,
alternating, with 16 CPUs for the replicas:

| Placement | p99 | Saturated, millions |
| --- | --- | --- |
| Shared CPUs | 330, 251, 28 | 1.89 |
| A CPU for each apply thread | 77, 110, 34 | |
| A CPU each for the loop, decode and apply | 78, 81, 29 | 2.03 |
| The same; lanes poll for 300 µs and stages start at a backlog of 128 KiB | 40, 28, 32 | 2.00 |

Polling costs 0.4 µs of CPU per request. Without pinning it gained nothing at 1.6 million (49 and 34 ms against 28 and 19), nor did
staging from 256 KiB (49 and 20). Fan-out relieves the primary's loop, but gave 2.08 against 2.21 million on tmpfs (one run each).

## Not built: parallel apply

Partitions by section need a second partitioning by reservation, because every hold asks whether its reservation exists anywhere, and
a serial step for the ticket limit and the order of changes. That adds CPU time on each replica, also at the on-sale's rate, and the
primary's loop and the disk end at the same rate as one apply thread now does.
