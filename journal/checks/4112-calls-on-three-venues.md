# 4112: The tour's calls through each interface

This repeats the timings of entries [2220](../2220-best-available-in-a-show.md) and [2240](../2240-cached-views.md), and adds the calls on whole orders of four seats.
Each cell has median ms for a theatre of 500 seats / a stadium of 50,000 / 4,000 sections of 25, each a third sold. They are of 21 sequential calls, or 11 commands,
on three local replicas without TLS, at a high priority on a shared machine. HTTP omits decoding, and a command includes 11 ms for its start.

| Call | Go | TypeScript | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Hold in a show | 0.9 / 0.7 / 0.7 | 1.2 / 1.2 / 1.0 | 1.1 / 1.1 / 1.1 | 17 / 18 / 17 |
| The slowest of extend, confirm, transfer, refund and release | 0.9 / 0.9 / 0.8 | 1.2 / 1.1 / 1.2 | 1.2 / 1.1 / 1.2 | 19 / 19 / 20 |
| Counts | 0.3 / 1.4 / 19 | 0.8 / 1.6 / 14 | 0.3 / 0.3 / 0.4 | 16 / 19 / 56 |
| Seat map | 0.3 / 0.8 / 14 | 0.9 / 1.2 / 10 | 0.2 / 0.3 / 0.3 | 16 / 41 / **93**, with the layout |
| Refresh of an unchanged map | 0.2 / 0.4 / 1.2 | 0.5 / 0.6 / 1.5 | | |
| Layout | 0.4 / 12 / 37 | 0.8 / 6.6 / 19 | 0.2 / 0.2 / 0.3 | |

No write depends on the venue. The reads of 4,000 sections are dominated by the caller's decoding. With empty caches, their first calls through Go took
3.5 ms for a hold, 32 for the counts, 20 for the map and 101 for the layout.

The worst was `packlog seat-map`. It now reads the map and the layout concurrently, and a table no longer looks each ASCII character up in four Unicode tables.
Three alternating rounds gave 99, 106 and 103 ms before, and 101, 87 and 83 after. The two changes were not timed separately, and `packlog availability` shows no gain from the second.
