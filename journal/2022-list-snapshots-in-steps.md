# 2022: A list is a snapshot by default, copied in steps

**Problem.** A list without a cursor omitted or repeated a seat that moved between two pages ([1120](bugs/1120-list-pages-mix-states.md)).
`cursor=snapshot` was right, but its copy stopped the replica's execution, and with it the answers of a bare majority. The primary
refused more than 32,768 tickets, so a single replica could not have served it as the default.

| Option | Result |
| --- | --- |
| Load a checkpoint and replay, as the feed does | Not built. It costs a second state for each list of one customer. |
| Save a reservation before its first change | Not built. Every write path would need a hook before it writes. |
| Copy again each reservation that has changed, and end when the scan does | Chosen. The change records already pass through one function, and cost nothing while no copy runs. |

Expiry, the deletion of a show and a section's label change no reservation, so the last step reads them. A reload of the state or a
step of the calendar restarts the copy.

Three local replicas with one stopped, 1,048,576 tickets, 32 clients that transfer seats, on a machine with a load of 17 to 43. Three
runs of 25 s each; every list had each seat once.

| | Slowest transfer | Transfers over 90 ms | First page |
| --- | --- | --- | --- |
| 0.4, `cursor=snapshot` | 111, 111, 114 ms | 192, 160, 192 | 0.13 to 0.51 s |
| Steps | 34, 35, 48 ms | 0 | 0.38 to 0.74 s |

0.4 stopped waiting for the majority after 100 ms; without that exception its pause would be the whole copy. In `BenchmarkListCopy` the
median step takes 2 to 2.5 ms. The whole copy is three times slower, so the read timeout of 3 s allows about 5 million tickets.
Pages that refer to the copied reservations, instead of copying them again, gained only a tenth. `cursor=live` has no such limit.

A caller that reads only first pages would fill the table of snapshots, so a full table evicts those without a second request.

**Wrong guess.** The random test passed without the mark of a transfer's source. A directed test covers each kind of change.
