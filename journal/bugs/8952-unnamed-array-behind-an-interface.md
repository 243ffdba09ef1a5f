# 8952: A checkpoint of this version was refused as one before 0.5

Found by a model-run test of the fix of [7405](7405-renamed-arrays.md), on real processes.

**Effect.** A library kept all its arrays behind a slice of interfaces. A build that added an array with the layout of another exited with "the checkpoint precedes version 0.5".

**Cause.** Such arrays got names only if two were equal, and a checkpoint without any name was taken for one of 0.4.

**Fix.** The search for names now always follows the interfaces outside derived fields. The refusal says that the checkpoint has no array names, since 0.5 can have written such a one too.

**Test.** `TestNameArraysFindsASingleArrayBehindAnInterface`.
