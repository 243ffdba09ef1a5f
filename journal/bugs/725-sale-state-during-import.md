# An import ignored a change of the sale state

Found by a model-run test of the HTTP API, the commands and the import. A sale that was opened during an import sold
presale seats to the public. A cancelled show was opened or paused.

Cause: The import read the sale state once.

Fix: New seats are always created blocked. The import reads the state again before it opens a show. Under rules version
3 the state machine ignores an import's write that would change a cancelled sale or open a closed one.

Costs: the change feed has `block` and `unblock` changes for all new seats. In a unit test, 1,048,576 seats in one
section took 17,194 requests instead of 16,390, and 65,536 sections of two seats 8,247 instead of 5,124.

Tests that fail without the fix: `TestImportKeepsAConcurrentCancellation`,
`TestNewSeatsOfAPausedShowAreNeverFreeInAnotherClass`. The original case, rerun on real processes, no longer shows the
bug.
