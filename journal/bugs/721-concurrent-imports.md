# Two imports of one show mixed their classes

Found by a model-run test of requests. An import succeeded although its seats had the other file's price level.

Cause: Both planned the same seat indexes, and nothing ordered their writes.

Fix: Under rules version 3 each show has an import generation. An import raises it before it reads, and each of its
writes carries it. A stale write is rejected, so the earlier import fails. The generation travels in `CustomerID`, which
older rules ignore in administration events, so a mixed cluster needs no negotiation.

Costs: a new state array, and an import that fails its checks also supersedes a running one. For imports during
an upgrade, see [1123](1123-import-across-the-upgrade.md). The reference model does not implement generations, and its generator
produces none.

Tests that fail without the fix: `TestConcurrentImportsKeepTheirClasses`. The original case, rerun on real processes, no
longer shows the bug.
