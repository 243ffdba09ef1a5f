# The event loop and the Go runtime

**Problem.** A client's socket costs 10 to 24 µs per request, nearly all in the kernel; everything else costs about 2 µs. The transport must add no system call, allocation or wake-up to that.

All figures are from a shared 32-core virtual machine with a load average of 15 to 60. CPU time and profile shares are usable; tail latencies are not.

## Design

- Edge-triggered epoll, registered once. A short read proves that the socket is empty, so a request costs one `recvfrom` and one `sendto`. Pausing a client is a flag, not an `epoll_ctl`.
- One read buffer per loop and pooled output chunks: an idle connection holds no buffer. A test asserts that a round trip allocates nothing.
- `epoll_pwait2` gives microsecond deadlines. Go timers have 1 ms granularity.
- One listener deals connections to the loops in turn. `SO_REUSEPORT` hashes them, which is uneven for 256 connections.
- TLS is `crypto/tls` over an in-memory `net.Conn`. The handshake runs on a goroutine that holds a concurrency slot only while it computes, so silent peers cannot exhaust the slots.
- The loop is not locked to a thread. The runtime preempts it every 10 ms, and a locked goroutine needs two thread hand-offs to resume. This was reasoned, not measured.

## How to wait

`trickle.json`, 50 requests/s, CPU time per request in µs, three alternating runs each.

| Wait | Gateway | Three replicas |
| --- | --- | --- |
| Raw system call while busy, `syscall.Syscall6` when idle (first version) | 930 to 1,100 | 11,900 to 12,300 |
| The same, releasing the processor at once with `runtime.entersyscallblock` | 1,480 to 1,720 | 9,200 to 10,400 |
| Always a raw system call (chosen) | 440 to 510 | 6,700 to 8,400 |

Two wrong guesses. I expected a raw wait to be wasteful when idle, because of the preemption signal every 10 ms. But each return from an idle state restarts the runtime's monitor thread at a 20 µs period, which costs more; with a processor that is never released the monitor backs off to 10 ms. And `entersyscallblock`, meant to let the monitor sleep, made the gateway worse. It also needs `go:linkname`, and was not committed.

A raw wait holds a processor, so a process with fewer than four spare ones waits through the runtime.

## Coalescing

Under load the loop sleeps until 200 µs after its last poll and then polls without blocking, so no sender pays for waking it. It engages only above two events per interval. The first version cut the sleep short at the next deadline and then blocked in epoll, which left a load generator waking for every arrival (replaced in 46e3e5a; the machine was too noisy to isolate that step).

Null server, 15,000 clients, 100,000 requests/s, three loops; gateway + generator µs per request, three alternating runs.

| Gateway interval | TCP | UDP | TCP p50 in the quietest run |
| --- | --- | --- | --- |
| off | 19.0 to 19.6 + 19.2 to 20.4 | 14.1 to 14.7 + 18.5 to 19.1 | 0.41 ms |
| 200 µs | 17.7 to 20.3 + 17.9 to 20.4 | 13.9 to 14.6 + 17.0 to 17.7 | 0.56 ms |
| 400 µs | 17.3 to 18.9 + 17.8 to 19.5 | | 0.72 ms |

The gain is about 5%, mostly in the sender, and within the noise for TCP. An echo probe with both sides coalescing gave 20.5 to 21.8 + 22.5 to 22.7 without it and 18.1 to 19.2 + 17.8 to 18.0 at 150 µs. Six loops instead of three cost 21.4 to 24.8 µs: a sleep and wake-up is expensive in a virtual machine, so fewer, busier loops are cheaper.

## Bursts of replies

A gateway loop wrote all replies of an iteration before it read again, 15 µs each. It now polls after every 12. On `on_sale`, in two quiet pairs of runs, p99 was 7.7 and 6.7 ms against 7.9 and 7.6, and the share of requests above 2 ms at the gateway 37 and 29% against 38 and 38%.

| Also tried | Result |
| --- | --- |
| Coalescing for 100 instead of 200 µs, with packs 150 µs apart | p50 0.2 ms lower, p99 the same, 1 µs more CPU time on each side. Not adopted. |
| Each generator thread connected to one gateway only | 0.6 to 1.0 µs less gateway time, from fewer shared cache lines. It would only flatter the benchmark. |
