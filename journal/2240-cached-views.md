# Seat maps and counts in an overload

## Problem

In an overload, seat maps stopped for 6 to 10 s. A show's counts had no cached form, and cost a gateway 1,290 µs.

The first guess was one slow load from a lagging backup. That is part of it, but a node also read each show separately, two at a time, and each
read waits for a commit. With commits of 200 ms that is 10 reads per second, where a tour of 52 shows needs 208. The wait in that queue
counted as the age of the map, so maps were too old on arrival. `TestSlowReplicaKeepsTheViewsOfManyShowsCurrent` models this.

## Options

| Option | Verdict |
| --- | --- |
| Serve older maps in an overload | It breaks the bound on staleness. |
| More concurrent reads | Each takes an admin connection of a replica, times 40 gateways. |
| Follow the change feed on each gateway | Every gateway would decode every change. |
| One query that names all due shows | Chosen. A batch grows only while reads are slow. |

## Design

- A *view* is a map or the counts, as a finished gzip body. A replica reads and encodes each at most every 200 ms, for all nodes. Otherwise 40 gateways
  would make 16,000 reads per second on the executing threads of the backups, whose results a write waits for. The answer says how old it is.
- A gateway passes the body on. It decompresses or decodes it only for a caller without gzip or with `since`.
- After a read of over 150 ms the next one tries another backup.
- The bound is 1 s: 500 ms in the caches of the replica and the node, 200 ms for the backup's knowledge of the commit, and 280 ms in which a deposed primary notices it.
  The first version kept the bound of 2 s and promised 1 s only without faults, which a checker cannot use.

## Measurement

One run of `tour.json` at 500,000 requests/s for 9 s, on a loaded machine. The gateways were out of CPU, and writes had a p50 of up to 2.6 s.
The 20,000 reads per second had a p99 of 979 ms, and no sampled view was wrong or older than 1 s.

| On a loaded machine, in ms | 500 seats | 100 sections of 500 | 4,000 sections of 25 |
| --- | --- | --- | --- |
| Counts over HTTP: first call; later ones | 2.5; 0.2 | 4.3; 0.3 | 18; 0.3 |
| Counts through TypeScript | 2.7 | 2.9 | 26 |
| `packlog availability`, which uses the Go client, with the start of the process | 27 | 31 | 141 |
| Seat map: first call; later ones | 2.7; 0.7 | 4.4; 0.4 | 8.6; 0.3 |
| `hold_in_show` over HTTP: first call; later ones | 17; 4.6 | 33; 3.2 | 62; 2.9 |
| `GET /v1/shows/{show}` | 18 | 7.5 | 27 |

The first hold waited for the labels, so a view of a show now starts their load. `GET /v1/shows/{show}` listed the sections in the log
and then sent a JSON lookup for each. Above 64 sections it is now one lookup and one read. A smaller show still takes three commits, and no admin address.
