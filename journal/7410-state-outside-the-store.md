# 7410: State outside the store is lost without an error (K43, open)

Found by a model-run test of the library. `TestKnownBugStateOutsideTheStoreIsLostWithoutAnError` shows it.

## Failed attempt

With the reflection of [2072](2072-array-names.md), a replica refused a state machine with a field that can hold no array. That refused `examples/leases` for its field `now`, and the
event log for `loadedLineage`. Both are correct: `StateMachine` tells a program to keep the prepare in a field, and to rebuild derived fields in `ReloadState`. As an option the refusal protects
no program by default, and it never sees a package variable or a closure.

## Why no fix exists

An [independent check](7017-check-of-the-arguments.md) has refuted some or all of this, so a fix remains to try.

Take two machines that add each amount to a field outside the store. One returns the field for a certain event, and the other only exports it as a statistic. On a log without that event they have the
same types, results, changes, arrays and fields, before and after any restart or trial replay. The first must be refused before its restart, and the second must run. Telling them apart
means deciding whether arbitrary code can ever read the field. Saving the fields instead is impossible for pointers into other packages, variables and closures.
