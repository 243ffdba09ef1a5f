# 7405: Renamed arrays exchanged their IDs (K53)

Found by the author of [2072](../2072-array-names.md), a model, which stated it as a limit.

**Effect.** A build that renamed two arrays of one layout and exchanged their IDs read each as the other.

**Cause.** A name that disappeared counted as a rename, although two assignments of the new names were possible.

**Fix.** A checkpoint is refused if an array has lost its name while another with a new name could read it. The tag `statestore:"EARLIER_NAME"` keeps a field's name, so
one build can still rename any number of fields and read every earlier checkpoint. A name that only gains or loses a prefix, as by a wrapper, counts as kept.

**Test.** `TestRenamedArrayCannotBeTakenForAnother`.

**Cost.** A correct build that renames two such arrays, or renames one and adds another, is refused until it has the tag.

## Checkpoints without names

A checkpoint of 0.4 has no names, so the first later build could exchange two equal arrays. This entry argued that refusing it would lock out every such program, and an
[independent check](../checks/7017-check-of-the-arguments.md) refuted that: the refusal can be an upgrade step.

**Fix.** Such a checkpoint is refused if two arrays of this build could read one of its arrays, unless `Application.LegacyArrayNames` says which field held it. The names are then checked like
stored ones. That includes the checkpoints that have no layouts. A tag with the ID was not built, because it cannot name the elements of a slice of arrays.

**Test.** `TestEqualArraysOfTheFourthReleaseNeedTheirNames`.

**Cost.** A program with equal arrays needs the list until its last checkpoint and backup from before 0.5 are gone.
