# 3040: The tail of the on-sale

**Problem.** `on_sale` had a p99 of 30 to 1,530 ms, against 5 to 7 in version 0.3 ([2420](checks/2420-measurements-of-the-tour.md)).

## Method

Temporary tools recorded every page fault with its stack, each loop iteration above 5 ms with its CPU time, the dirty chunks of each
checkpoint, and each gap in a 1 kHz timer per CPU. Such a gap without steal is a virtual CPU that the host has stopped.

The hosts' speed varied more than any change: the same generator took 9 to 25 µs per request. Only figures of one series compare.

## Causes

| Finding | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| **The dirty chunks had outgrown the copy buffer.** It had 4,096 slots of 64 KiB, also for smaller chunks, and ended holds add 1,500 of 40 KiB. Beyond it the undo log stays active, and the replicas wrote at once. | The checkpoints had 2,611, 3,648 and 4,817 chunks. The third one, in the 20th second, is where a quiet run went from 10 to 184 ms. | A ring of 384 MiB that is divided by bytes. The undo log is prefaulted to 128 MiB instead of 256. | One pair with `--packs` on a busy machine, with a ring of 512 MiB: p99 2,860 and 40 ms. The third checkpoint ended after 5.1, 5.4 and 5.6 s before, and after 1.6, 2.5 and 3.5 s now. |
| **Apply takes twice as long as in 0.4.** The profile is flat: ended holds, the changes and their digest. | 995 against 498 ns per request in consecutive runs. On a slow host it saturated at 657,000 requests/s. | None here; see [3000](3000-prefetch-pipeline.md). | |
| A backlog allocated send buffers, input buffers and timers for each connection, and so prolonged itself. | 620 MB and 200 MB of new pages in the generator, and 200 MB in the gateways. Timers took 11% of an overloaded generator. | One pool per loop. A connection reuses its timer, and gets one only 20 ms before it is due. | Not timed alone |
| The replicas' heap grew beyond its prefaulted part, and the coordinator's was not prefaulted. Its last CPU takes the disk's interrupts. | The coordinator's CPU stopped for 65 to 139 ms in each quiet run. | Both are prefaulted, and peer messages copy only their body. | With the previous row: 62,000 faults in the first second became 6,000 to 11,000, and then 11,000 per second became 1,000 to 2,000. |
| The generator's 10 threads were 76% busy, and a backlog costs them more. Each replica had 3 CPUs, and the coordinator used 0.5 of its 3. | The lag stayed at 100 ms for five seconds. | 12 threads. The replicas and the coordinator share 10 CPUs. | With 10 threads on a contended host: p99 1,090 ms with separate CPUs and 113 with shared ones, at a steal of 54 and 29 s |
| The file of the results digest slept on a runtime timer. | The Go scheduler took 4.3% of a replica. | It sleeps on its thread. | 1.6%, in a run with larger prepares |

After a backlog, 180 MB of reply segments stay dirty in every checkpoint, because their free list is scattered. That is not fixed.

**The host also stops single virtual CPUs for 30 to 200 ms, up to four times per run, without reporting steal.** The stacks were arbitrary, the runtime's
monitor thread among them. On a gateway's or the generator's CPU, one such stop delays about 0.05% of a run's requests.

## Wrong guesses and failed attempts

- Huge-page faults looked like those stops, because one of 172 ms ended at a first write. But 750 faults in a row took at most 5.5 ms each.
- Heartbeats to backups at most every 2 ms (85a74f9b, removed in 8586eea6) saved about 3% of three replicas' CPU time and 10% of five, and no measurable latency.
  `TestOneSlowGatewayDoesNotSetTheP99/stutter_20ms/300µs` failed with it, for an unknown reason; without it, 20 seeds pass.
- Staged execution from a backlog of 32 KiB: p99 21.5 and 18.4 ms, against 12.1 and 16.4.

## Roofline

Three replicas take 12.3 µs per request with 121 requests per prepare, and 6.6 with 489. So a prepare costs each about 300 µs, mostly in the kernel:
context switches 13%, the log write 12%, sends 8% and wake-ups of the workers 6%. The rate ends at the apply thread: 1.0 million requests/s at 995 ns, and
about 2.0 million on the fastest host. 2.5 million need 350 ns.

## Results on a fast host

One run per cell, on 24 of 32 CPUs with other work beside it, and with at most 0.3 s of steal. The generator took 9 to 10 µs per request, half of what it took in 2420.
No run had a violation. Latencies are p50 / p99 in ms.

| Workload | e94d8b5c | Version 0.3 | Target |
| --- | --- | --- | --- |
| `on_sale`, alternating | 1.65 / 8.2, 1.50 / 5.0 | 1.74 / 6.3, 1.38 / 2.6 | 2 / 4 |
| Its replicas, µs per request | 10.3, 10.7 | 7.5, 8.8 | |
| With five replicas, 7 s | 1.81 / 4.2 | | |
| At 750,000/s, 7 s | 3.2 / 13 | | p99 20 |
| `deployed` with an archive | 2.1 / 136; 4 to 9 in 17 of 23 seconds | | p99 8 |
| `trickle`, 4 s | 0.51 / 0.9 | | p50 0.8 |
| `pipelined` at 1,300,000/s, 8 s | 4.2 / 11.5; at most 14 in each second, with four checkpoints | | |
| At 1,650,000 and 2,000,000/s | 14 / 300, 18 / 246: the apply thread | | p99 20 at 2,500,000 |

On a slow host, before the change of the copy buffer, `trickle` had a p50 of 1.23 ms, of which the sync took 0.75. Five replicas had 190 / 1,230 there: they took
9 of their 12 CPUs, their apply threads were saturated, and their simultaneous checkpoints raised the disk's load from 480 to 1,150 MB/s.
