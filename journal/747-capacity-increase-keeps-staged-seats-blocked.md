# A capacity increase keeps staged seats blocked

Found by a model-written review of the import fixes. If `set-capacity` enlarges a section between an interrupted import
and its repetition, the staged seats stay blocked. The report counts them.

Cause: That state equals one in which an operator has blocked unlabeled seats, which entry 738 keeps.

Open: a fix must store the origin of each block. `TestKnownBugCapacityIncreaseKeepsStagedSeatsBlocked` shows it. It was
not run on real processes.
