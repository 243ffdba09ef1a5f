# 1190: A search skipped a decomposed price level during an upgrade

Found by a model-run test of the fix of [735](735-decomposed-names.md), which caused it. With one replica of 2c04144, a search of two
price levels held a seat of the second although the first had free seats. TypeScript refused such a search under any rules.

**Cause.** The Go client's check composed the name, but only rules version 3 does. TypeScript's check compared bytes.

**Fix.** Both have the cluster resolve a decomposed name, with an availability lookup.

**Cost.** Further round trips, only for a search with such a name.

**Tests.** `TestSearchAcceptsADecomposedPriceLevelOnlyIfTheClusterFindsIt` and `decomposed-names.test.ts` failed before the fix. The
original case gets `class_not_found`, and the first level after the upgrade. TypeScript was not run on real processes.
