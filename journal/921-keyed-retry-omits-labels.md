# 921: A keyed retry omits the labels of removed seats

Found by a model-run test of the fixes to requests and commands. After a capacity reduction and a restart of the
gateway, a retried refund had its first status and indexes, but `{}` for its second seat in `seats`.

**Cause.** Labels are added after the result, by a lookup that rejects a removed seat.

**Open.** No fix was tried. It needs a further kind of state read.

**Test.** `TestKnownBugKeyedRetryOmitsTheLabelsOfRemovedSeats`.
