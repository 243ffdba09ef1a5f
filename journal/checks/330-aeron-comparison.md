# 330: Comparing with Aeron Cluster, and without compression

## Problem

A standalone Aeron Cluster driver reached 416,000 to 438,000 requests/s where packlog reached 403,000 to 430,000, so the peer
benchmark lacked its fastest peer. Two things also favoured packlog: it stores 256 bytes of a 576-byte request (122), and its
highest rate came from one step of 3 s.

## Aeron's configuration

| Choice | Reason |
| --- | --- |
| TCP clients multiplexed over four sessions | A session has its own term buffers, so one per client does not scale to 8,000 clients. |
| The event loops run in the leader's process, over IPC | It saves the UDP hop and the fourth media driver of the standalone driver. dragonboat's front end is in its leader too. |
| Sync level 1 for the archive, its catalog and the cluster's files | The default is no sync. Under `strace`, 117 sequential requests caused 122 `fdatasync` calls on the recording of each of the three replicas. |
| 60 KiB datagrams, 4 MiB socket buffers and archive writes, dedicated threads, `sleep-ns`, no bounds checks | The standalone driver's tuning. Such datagrams are possible only on loopback. |
| Default flow control, and a check that all replicas end with the same count | Flow control follows the fastest follower, so a run could otherwise end with two copies of the log. |

Alternating runs at a load average of 40 to 75 on 32 cores, in thousands of requests/s. They are too noisy to rank the variants.

| | 8,000 × 1 | 256 × 64 |
| --- | --- | --- |
| Standalone: two loops in their own process, no checksum | 43, 82 | 294, 488, 365, 504, 518 |
| This module, four loops | 61, 115 | 290, 265, 460, 292, 335 |
| This module, two loops | | 303, 243, 498 |

With pipelines the standalone driver sends 64 requests per write and uses under one core. This module's has a goroutine per request
and uses 2.4 to 4.6, which can lower a peer's rate when no cores are free.

## Incompressible events

`--event-sizes 57` gives the peers packlog's stored size. In the other direction, `traffic.incompressible_events` varies 13 of an
event's 16 words, which gives 105 bytes per event; the other three must be zero in a hold. It also gives every seat its own
reservation and customer, so it costs the state machine more than the on-sale does, and its rate is a lower bound.

The first version failed the benchmark's checks: `Value` selects a field in a lookup, and the generator remembered only the first
reservation of a request.

## Confirming the search

The best rate must hold for 20 s. After a failure the divisor is squared (96, 89, 76 and 56% of the rate), which bounds the
confirmation to five steps. Constant steps of 4% would need 16 for that range.
