# 303: The change feed between machines

Machines are those of [300](300-one-uplink.md). The on-sale's feed is about 75 MB/s. With 2924e55 a consumer's lag had a p99 of 149 ms.
On later sets of machines it did not keep up at all: the lag reached 10 s in 15 s.

## Profile and roofline

The replica's socket had 2.4 MB unsent, a round trip of 55 ms and a rate of 22 MB/s. The consumer used a quarter of a core. Between two
idle machines plain TCP carried 54 to 64 MB/s on one connection, 108 on four and 118 on eight. So the feed needs two thirds of what
a pair of idle machines carries, and at 1,000,000 requests/s it exceeds that.

| Attempt, one run each | Lag p99, ms |
| --- | --- |
| None | 10,400 |
| CUBIC instead of the system's BBR, and leaving a replica that becomes the primary | 9,700 |
| Four connections, each with every fourth op | 61 |

The first run read from the primary: it had subscribed to a backup, which then took over. The second row's changes showed no gain
while the connection was the limit, and were not timed apart. They stay for the reasons of [003](003-congestion-control.md), and because the documents
promise a backup.

## Design

The prototype opened four cursors and filtered each, so a snapshot or a replay would have cost four. The product has one cursor and
cuts its bytes into frames, each of which names the connection of the next. Connections can then be added at any time. The client adds
them after 8 MiB, so that idle consumers hold one of a replica's 128 admin connections and not four.

**The target of 20 ms held in one of three runs:** 9,044, 37 and 18 ms. The first run was on more contended hosts, and its sockets were not
sampled, so its cause is not established. Frames go to the connections in turn, so the slowest one sets the rate. Choosing the connection by its backlog is
the next thing to try. No consumer was run at 1,000,000 requests/s with stripes; with one connection it lost its offset after 20 s.
