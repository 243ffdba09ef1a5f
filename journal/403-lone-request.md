# 403: Polling while a lone request is in flight

**The target of 0.8 ms for `trickle` is still missed on default settings.** The machine was slower than in
[314](314-lone-request.md), which has the earlier attempts: release 2924e55 had a p50 of 1.77 ms. The host took at most 0.5 CPU-seconds per phase.

## Profile and roofline

| Mean, ms | 2924e55 | Now |
| --- | --- | --- |
| Wait for a pack | 0.05 | 0.16 |
| To the primary and back | 0.32 | 0.40 |
| Prepare to commit | 1.08 | 1.15 |

Since [300](300-one-uplink.md), a request on any loop but the first wakes the uplink, and its reply wakes that loop. Those two wake-ups
are the difference in the first two rows. In a trace, each took 0.05 to 0.1 ms. The path has nine between loops: the gateway's loop, the uplink,
the primary, a backup for the prepare and for its write, the primary, the uplink, the loop and the client.

The disk took 0.62 ms in that trace: 0.24 for the data, 0.22 for the inode and 0.16 for the flush. This ext4 writes the inode whenever its
modification time has changed. With the sends, the floor on that machine was about 1.4 ms, which constant polling reaches.

## Attempts

Variants alternated every 2 s within each run; p50 in ms.

| Variant | Without | With | Kept |
| --- | --- | --- | --- |
| AIO on the primary | 2.08, 2.10, 2.19 | 2.09, 2.04, 2.04 | No: a stalled disk would block its loop. |
| Poll for 1 ms after any event | The same | 1.84, 1.74, 1.73 | No: heartbeats start it too, and at 100 requests/s it takes 1.3 CPUs. |
| Poll always, with that AIO | The same | 1.41, 1.36, 1.50 | Polling exists as `busy_poll`. |
| Replicas and the uplink poll for 1.5 ms after a pack | 2.07, 2.11, 2.24 | 1.94, 2.00, 2.03 | No: it ends too early, and omits the client's loop. |
| **Each loop on the path polls for 2 ms after a request** | 2.10, 2.26, 2.20, 2.17 | 1.97, 1.97, 1.76, 1.96 | Yes |
| The same, with the whole benchmark on 4 CPUs | 1.62, 1.80, 1.86 | 1.56, 1.54, 1.45 | |

It gains about 12%, and costs each replica 0.07 CPUs and the gateway 0.15 at 50 requests/s. A loop polls only if it has had no request
for 4 ms, so a loaded one never does. Neither does a process with fewer than 4 CPUs, or a node inside another program.

The next step is to keep a gateway's few, idle connections on its first loop. That needs connections that move between loops when load arrives.
