# 1410: A sum in another language was imported as a pool

**Found by** a model-written review of the import. A last line `Gesamt,,,1200` became a pool of 1,200 tickets that do not exist.

**Cause.** Only English words marked a sum.

**Fix.** The common labels of a sum in other languages are refused too, but only for a pool: a model-run check showed that
the first fix refused a seated section named SoMa. A pool with any other name cannot be told from a sum.

**Test.** `TestSumInAnotherLanguageIsNotAPool` fails without the fix.
