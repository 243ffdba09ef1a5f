# 7410: State outside the store was lost without an error (K43; partly open)

Found by a model-run test of the library.

**Effect.** A state machine kept a sum in a plain field. After a restart of all replicas at a checkpoint, it continued from zero.

**Failed attempt.** With the reflection of [2072](../2072-array-names.md), a replica refused every field that can hold no array. That refused `examples/leases` for its field `now`, and the
event log for `loadedLineage`, which are both correct. This entry then argued that no fix exists, and an [independent check](../checks/7017-check-of-the-arguments.md) refuted that: the program can declare such fields.

**Fix.** Each state machine but ticketing's is searched when it is created. A field is accepted if it leads only to arrays and maps of the store, or has the tag `statestore:",derived"`.
The error names the others, functions included, since a closure can hold state. Version 0.5 ignores the tag, so a program can add it first.

**Tests.** `TestStateOutsideTheStoreIsRefused` and `TestCheckFieldsNamesEachFieldOutsideTheStore`.

**Cost.** A correct program of 0.5 with such a field does not start until it has the tag.

## What remains

A package variable, or a tag that is untrue (`TestKnownBugStateThatIsWronglyTaggedAsDerivedIsLost`).

**No fix exists for a variable.** Go cannot list a program's variables at run time.
Take two machines that add each amount to one. The first returns it for a certain event, and the second only exports it as a statistic. On a log without that event they have the
same types, results, changes and arrays, before and after any restart or trial replay. Refusing both means refusing every program, since the log cannot see that the variable exists.

**Failed attempt for a tagged field** (b9316cb8, reverted), as [8700](../checks/8700-check-of-the-later-arguments.md) proposed it. Before each checkpoint a replica copied the arrays into a second machine,
called `ReloadState`, and exited if a derived field differed. A field for one prepare had the tag `transient`, and was cleared before each prepare. That stopped the test's machine at its first checkpoint.

It also stopped a machine that is correct under the rules of 0.5. That one stores a set in an array, and keeps a `container/heap` of it, which `ReloadState` rebuilds. No result depends on the heap's order.
After the amounts 1, 2 and 3 it ran. After 3, 2 and 1 a replica exited at the checkpoint, and every replica makes the same comparison. Without the attempt both orders pass. Neither tag fits such a field, and a client's
input decides when the cluster stops. A third tag that omits the comparison would be today's tag again. The copy also paused execution for 1.5 s per GiB of state, on a busy machine.

No comparison of fields can do better: only the application's code says whether a result will depend on a difference.
