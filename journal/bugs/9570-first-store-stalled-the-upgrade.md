# 9570: A first store stalled the rolling upgrade from 0.5 (regression of 8603)

**Found by** a model-run test of the fixes of the archive.

**Effect.** Ticketing had recycled its log, and got 0.6 and its first store in one rolling restart. After the first replica `status` stayed degraded, so the documented loop never continued, and a read from `oldest` failed.

**Cause.** The start of the first store needs the answer of every peer. Version 0.5 lacks that route, and its 404 counted as silence.

**Fix.** If the status of such a peer shows a recycling log and no sign of a store, it counts like a peer of 0.6 without a store. One that has a store may have a longer log, so it counts as silent until its upgrade.

**Test.** `TestFirstStoreDoesNotBlockTheRollingUpgradeFromTheFifthRelease`. **Cost.** See [9303](9303-first-store-gave-up-unrecycled-ops.md).
