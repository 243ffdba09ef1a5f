# Where the gateway's CPU time goes

**Method.** `perf record -e cpu-clock` on `bench --null-server` with 15,000 clients and 100,000 requests/s per gateway. The null server is the real gateway in front of an in-loop replica that answers at once. Absolute times on the shared machine vary by 20% between runs, so a user-space change is judged by the kernel's share of the profile, whose work does not change.

## Profile, TCP without TLS, 19 µs per request

| Part | Share |
| --- | --- |
| `sendto` (on loopback it includes the client's receive path and its acknowledgement) | 64% |
| `recvfrom` | 8% |
| Sleeping and waking | 7% |
| `epoll_pwait2` | 6% |
| All user-space code, the null replica included | 12% |

The kernel profile is flat. An echo probe cost 12 µs with 300 connections and 18 µs with 15,000, so a third is cache misses on cold sockets.

## Changes

| Change | Own gain |
| --- | --- |
| Prefetch the connections of one poll, one pointer level at a time | Kernel share of the gateway 82.9% to 84.5% on TCP (2% less CPU time) and 68.0% to 75.4% on UDP (10%). One profile each. |
| The same in the generator, plus drawing senders four requests ahead | 73.7% to 76.7% on TCP (4%), 60.3% to 69.1% on UDP (13%) |
| Reuse pack buffers, and copy packs to the links instead of sharing them | Steady traffic without TLS allocates nothing in the core (tested). Collection was at least 2.7% of a UDP profile; the gain was not isolated. |
| Sweep connections every 2.5 s instead of 200 ms unless one is paused | Nearly idle gateway with 15,000 clients: 7.3% to 8.2% of a core before, 5.3% to 5.7% after |
| Coalescing, and raw waits | Entry 050 |

## Tried or considered, not adopted

- **Congestion control.** BBR, CUBIC and Reno cost the same CPU time in the echo probe (18.7 to 20.0 µs, three runs each). I concluded that the choice does not matter; that probe could not show latency, where it does.
- **Huge pages for the Go heap** (`MADV_COLLAPSE`): 4%, 1% and a disturbed run. Prefetching addresses the same misses without reaching into the runtime's memory.
- **io_uring** was not built. It can remove system call entry and descriptor lookup, about 4% of this profile, and replaces epoll with a similar wake-up path. The earlier probe of multishot receive with batched send measured 13.6 µs against 12.3 µs for epoll.
- **A TLS record layer of our own.** TLS adds 4 to 5 µs on each side, mostly cache misses along the pointers inside `crypto/tls`; the same cipher in the datagram transport adds under 1 µs. It would need the traffic secrets from the key log and its own key update handling, which is too much security-critical code for 15%.

## Prefetching inside crypto/tls

Of the 6 µs that `crypto/tls` took per request on each side, 1.2 were the cipher. The rest was misses on the connection, the two AEADs and the input buffer. Their addresses are now found by reflection after the handshake and prefetched before each read and write. At 400,000 requests/s TLS then cost the gateway 3.3 to 4.9 µs and the generator 2.2 to 4.4 µs more than plain TCP, and the run no longer saturated: p50 3.1 to 4.5 ms, against 15 to 329 before. Pinning (entry 004) has a part in that; the two were not timed apart.

A TLS link also enlarged a pooled output chunk with each pack. Records are now encrypted into one buffer per loop, and only what the socket refuses is copied. The large allocations left the profile; the runs were too noisy to show a gain in latency.
