# 1163: A check of the fixes to operation IDs, deadlines and labels

A model-run test of entries 606, 628, 651, 717, 718, 920, 921 and 1000 found entries 1160 to 1162.

**No violation in:**

- Nine kinds of keyed write, retried on four nodes through a rolling upgrade from 2c04144, a revert, a capacity reduction, deletions of
  shows, restarts and a replaced disk.
- The redelivery of every applied chain after an upgrade, in 3,000 seeds of `TestRandomChainsOfRulesVersion2AreRecognizedAfterTheUpgrade`.
- Writes that reach a gateway at the end of a pause of 9 s. All got `not_applied`, as before entry 1000.
- The 125 tests of the TypeScript client.

The fixes of entries 717, 718 and 920 got no new case on real processes.

**Costs seen.** With 15,000 binary and 4,000 HTTP requests per second, a gateway sent 2,030 to 2,850 packs per second, and 1,920 to 2,150
before entry 1000. That is one run each, on four shared cores. During the upgrade, a new gateway twice took 1 s to reject a keyed write
of a seat that does not exist; its result was right.

**Changed tests.**

| Test | Verdict |
| --- | --- |
| The reference model's identities | Stricter: it compares more fields, the order and the channel. It accepts a redelivery before the channel check, where it had asserted the bug of entry 717. |
| The promise checker's identities | Stricter: it compares whole events. |
| The seven converted tests of known bugs | As strict or stricter. The simulator's test keeps its seed, and adds 19. |
| `TestWriteDoesNotApplyAfterItsTimeoutResponse` | The test that it replaces required a 504. This one also passes if a slow run sends no write. `TestWriteHasNoRemainingTimeAtItsTimeoutResponse` now requires the 504, deterministically. |

**Open parts.** The proofs of entries 614, 618 and 667 hold. Those of 606 and 628 omitted the cases of entries 1161 and 1162, and that
of 1000 a stopping node. Entry 651 names a fix that is left.
