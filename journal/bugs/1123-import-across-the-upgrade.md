# 1123: An import that began before rules version 3 overwrote a later one

Found by a model-run test of upgrades. A paused import resumed after the upgrade and a second import, and gave about 196,000 of
200,000 seats its own price level.

**Cause.** Older rules record no generation, so both imports had generation 1.

**Fix.** An existing show has at least generation 1, so a later import has at least 2. Only an import's lookup reports it. An import
whose lookup preceded the upgrade repeats its first write once.

The new test, which upgrades before each request in turn, found a second bug. A single import that grew a section under version 2
took its own blocks for an operator's under version 3, and succeeded with the new seats blocked. It now presumes that they are staged.

**Tests.** `TestImportSupersedesOneThatBeganBeforeTheUpgrade` and `TestSingleImportContinuesAcrossTheUpgrade` failed before the fix.
In the original case the first import exits with 4, and no seat is wrong.

## Why it stays open

Two imports that both begin under version 2 are not ordered (`TestKnownBugImportUnderRulesVersion2SupersedesNoOther`): a delayed
write must get the result that a replica of 2c04144 gives it. The writes of an importer of 2c04144 equal an operator's, which must
apply. Seats that an unfinished import blocked under version 2 equal an operator's blocks too, so an import under version 3 leaves
them blocked and reports their number.
