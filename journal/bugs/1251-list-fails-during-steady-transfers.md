# 1251: A list failed during steady transfers

**Found by** a model-run check of entry 1120, on real processes. `packlog list` of 30,000 reservations failed from about 5 transfers
per second in that show. 2c04144 finished those lists, with up to 7 seats twice.

**Cause.** Each page had its own state, and the clients started again after each transfer, at most 16 times.

**Fix.** With `cursor=snapshot`, a replica copies the selected tickets between two prepares, and serves all pages from that copy. Any
node finds it by asking each replica. Both clients use it, with any credential that may list. The versions of transfers are gone.

| Other option | Why it lost |
| --- | --- |
| The snapshot of the change feed | A sales credential may not read it, and it replays the whole state for one customer. |
| One response with the whole list | A million tickets exceed the limits of size and time. |
| A snapshot for every list | A page must reflect the writes before its own request. |

**Cost.** The answering replica, a backup if one serves, executes nothing during the copy. The first page of a million tickets took
0.25 s on a shared machine. The copy takes 136 bytes per ticket. If its replica stops, the clients start again.

**Tests.** `TestListEndsDuringSteadyTransfers` was an expected failure. On real processes, with 640 to 920 transfers and resales per second,
4 lists of 30,000 tickets failed before. After the fix, those and 7 lists of a million had each seat once. A replica was killed during 3
of them.
