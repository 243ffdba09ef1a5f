# 761: An unreadable archive counted as deleted

Found by a model-run test of the change feed. While calls on the archive failed, `tail` omitted 98% of the events and
exited with 0, and a saved offset got 410. A failed listing was stored as an empty one.

A replica now keeps its listing if its own archive fails or vanishes, and marks it incomplete if that of a peer fails.
Only a missing or corrupt file counts as absent. A directory of a peer that is missing or forbidden counts as empty,
since that peer answers for it. Cost: `oldest` fails until the archive is readable.

`TestUnreadableArchiveLosesNoOffset` failed before the fix. In the original case both reads exit with 1, and the offset
works after the fault.
