# 7706: A full disk left a copy of the manifest unreadable

**Found by** a model-run test of disk faults, in which `verify` once called a directory corrupt after a full disk.

**Cause.** `verify` was right. A larger manifest overwrote a copy in place and ran out of space, so only the other copy remained. A first manifest left an incomplete file.

**Fix.** A copy grows by zeros before it is overwritten. A first write that runs out of space removes its files.

**Test.** `TestVerifyFindsNoProblemAfterACheckpointHasFilledTheDisk`. **Cost.** One more synced write for each copy that grows.
