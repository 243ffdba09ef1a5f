# 7405: Renamed arrays exchanged their IDs (K53)

Found by the author of [2072](2072-array-names.md), a model, which stated it as a limit.

**Effect.** A build that renamed two arrays of one layout and exchanged their IDs read each as the other.

**Cause.** A name that disappeared counted as a rename, although two assignments of the new names were possible.

**Fix.** A checkpoint is refused if an array has lost its name while another with a new name could read it. The tag `statestore:"EARLIER_NAME"` keeps a field's name, so
one build can still rename any number of fields and read every earlier checkpoint. A name that only gains or loses a prefix, as by a wrapper, counts as kept.

**Test.** `TestRenamedArrayCannotBeTakenForAnother`.

**Cost.** A correct build that renames two such arrays, or renames one and adds another, is refused until it has the tag.

## Why no fix exists

An [independent check](7017-check-of-the-arguments.md) has refuted some or all of this, so a fix remains to try.

A checkpoint of 0.4 has no names (`TestKnownBugArraysExchangeTheirIDsAfterTheFourthRelease`). Take two builds for 0.4 that differ only in which of two equal arrays is
the balances, and a log for each that leaves the same bytes. One later build is the correct successor of the first and misreads the second, from equal inputs.
Refusing both would keep every program with two equal arrays from opening its data.
