# 10023: One socket for the clients of a generator thread

**Problem.** On one machine the generator took as many CPUs as the gateways, and more than all replicas. Half of its time was in system calls:
each client had its own UDP socket, so each request cost one send, one epoll event and one receive.

## Options

A probe that echoes datagrams of the tour's sizes, with 33,000 requests/s per thread, gave these µs per request on the client's side:

| Option | µs | Kept |
| --- | --- | --- |
| A socket per client | 14.6 | With faults, misbehaving clients, a running cluster or `--socket-per-client` |
| io_uring | 14.2 | No |
| A poll every 1 ms instead of 200 µs | 12.3 | No: it adds to every latency |
| **One socket per thread,** with `sendmmsg` and `recvmmsg` | 10.6 | Yes |

The probe gave each client its own source address with `IP_PKTINFO`. The generator does not: its clients already shared their thread's address, and a gateway
finds a connection by its ID. Each client keeps its session, key and standby connection. It loses ICMP errors, which matter only when a gateway dies.
If `net.core.rmem_max` is below 4 MiB, the socket could overflow, so each client gets its own.

## The tour

Three alternating runs each on a 32-core AMD EPYC machine, with phases of 4 s and 12 threads. The figures include the HTTP calls and the reads.

| | Steal, CPU-seconds | Generator, µs per request: opening; peak | Gateways | Generator's lag at p99 in the opening, ms |
| --- | --- | --- | --- | --- |
| A socket per client | 59.6 | Overloaded; 23.8 | Overloaded; 24.7 | 1,450 |
| | 20.6 | 20.6; 22.5 | 19.6; 22.2 | 9.5 |
| | 2.2 | 21.0; 21.6 | 20.3; 22.3 | 78 |
| Shared | 24.6 | 18.6; 20.5 | 18.8; 21.4 | 7.2 |
| | 4.5 | 18.3; 20.5 | 19.2; 22.1 | 1.3 |
| | 0.7 | 18.1; 19.8 | 19.5; 22.3 | 0.8 |

The generator saves 12% in the opening, or about one CPU, and 9% at the peak. That is less than the probe's 4 µs, because the same threads now poll more often for less work.
The gateways seem up to 0.8 µs cheaper, so both sides of a comparison need the same generator: `--node-executable` runs another build's nodes.
