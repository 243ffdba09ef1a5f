# 921: A keyed retry omitted the labels of removed seats

Found by a model-run test of the fixes to requests and commands. After a capacity reduction and a restart of the
gateway, a retried refund had its first status and indexes, but `{}` for its second seat in `seats`.

**Cause.** Labels are added after the result, by a lookup that rejects a removed seat.

**Fix.** For a keyed write, the node then reads those labels from a replica's state, as it does for a deleted show
(entry 651).

**Cost.** One state read for a keyed write whose result names a seat or a show that does not exist.

**Test.** `TestKeyedRetryHasTheLabelsOfRemovedSeats` failed before. The original case returns its first result on real
processes.
