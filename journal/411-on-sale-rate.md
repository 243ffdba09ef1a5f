# 411: The on-sale's highest rate

**Neither 650,000 nor 750,000 requests/s hold a p99 of 20 ms on one machine.** Saturated, the cluster acknowledges 590,000 to 660,000.
Entries [293](293-gateway-rate.md) and [295](295-generator-cache-misses.md) have the earlier attempts, and [413](checks/413-aeron-rounds.md) the searches.
Compilers took one to two of the 32 CPUs in every profile of this entry, so the latencies are higher than on an idle machine.

## Profile and roofline

A system-wide profile at 500,000 requests/s, with a steal of 4 CPU-seconds.

| | µs per request | In the kernel | CPUs | Ends at, requests/s |
| --- | --- | --- | --- | --- |
| Generator | 21.8 | 66% | 14 | 640,000 |
| Gateways | 16.5 | 71% | 10 | 610,000 |
| Replicas and checks | 8.8 | 34% | 8 | 910,000 |
| Sum | 47.1 | | 32 | 680,000 |

A C program that only sends and receives on as many sockets takes 13.7 µs per request, and the generator's kernel part is 14.4. With no time outside the
kernel in the generator and the gateways, the machine would end at 920,000; 750,000 is 82% of that. Most of the kernel's time is cache misses on the clients'
sockets. About 30% of a gateway's time is the delivery into those sockets, which on a real network is the client machines' work.
No function outside the kernel has over 4%, except prefetching, with 10% and 7%.

From 500,000 on, replies are late often enough that pings and probes add up to 13% to the packets.

## Page faults in the gateways

[293](293-gateway-rate.md) put the gateway's heap on huge pages, but only replicas prefaulted theirs. A backlog allocates send
buffers and output chunks, and on a virtual machine the host has to supply each new huge page. The profiles showed threads inside page faults
for up to 240 ms in a row, which causes the next backlog.

A gateway now prefaults 128 MiB when a wave of connections has ended and it is idle. The generator prefaults 8 KiB per client instead of 2; that
part of the gain is the benchmark's.

| Profile at 500,000 requests/s | Before | After |
| --- | --- | --- |
| Gateways' time spent clearing pages | 4.4% | No sample in a huge page fault |
| p50 / p99 in ms (steal) | 63 / 543 (1.2), 52 / 614 (2.2) | 12 / 69 (4.1) |

These runs did not alternate, and the later one also has the allocation-free writes of [410](410-background-writes.md). In one alternating pair with only
the gateway's prefault switched, at a steal of 22 and with the replicas short of CPUs, it was 33 / 336 with and 17 / 67 without. So the prefault's own
effect on latency is not established.

It was removed again (it is commit ce69359). With gateways of one core and three times the load, the worst second's p99 was 1,098 to 1,810 ms
with it, 643 to 1,073 in four runs without it, and 737 to 995 in five runs of d457b04. Reverting the changes to Nagle's rule, the probe timers, the
generator's order, the heartbeats or the background writes changed nothing. One run of its parent commit had 1,573, so it may not be the only cause.

## Attempts

Consecutive runs with steps of 2 to 2.5 s; p50 / p99 in ms.

| | 400,000 | 500,000 | 575,000 | 650,000 | Steal | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| 14 generator threads, 10 loops, 8 other CPUs | 6.0 / 16 | 12 / 69 | 44 / 847 | 61 / 716 | 4.1 | |
| 16, 10 and 6 | 8.4 / 52 | 19 / 124 | 138 / 410 | 64 / 324 | 1.2 | No: the mean wait for a CPU rises from 8 to 26 ms |
| Input coalesced for 500 µs, packs 1.5 ms apart | 4.2 / 12 | 7.5 / 86 | 30 / 380 | 75 / 785 | 1.6 | No: it saves a gateway 1.4 µs at 400,000 and nothing from 575,000 on |

Pinned gateway loops gave 52 / 614 against 63 / 543 at 500,000, in an earlier pair.

The C program compared the ways to read a client's socket: 12 threads with 8,500 sockets and 40,000 requests/s each, in three alternating rounds.

| | µs per request |
| --- | --- |
| `send`, `epoll_wait` and `recvmmsg`, as the generator does | 13.7, 13.7, 13.9 |
| One `recv`, which does not prove the socket empty | 13.0, 13.6, 12.8 |
| io_uring with registered files, multishot receives and one system call per iteration | 14.0, 13.9, 13.0 |

System calls are not the cost, so neither was built. Segmentation offload does not apply: consecutive packets have different peers.
