# 6069: `archive remove` ignored the damage that one replica had found (N-repair-3)

Found by a model-run test of the refill's fixes.

**Effect.** The new shared store had a corrupt file that only one scrub had reached. The command removed the old store, which had the only intact
copy.

**Cause.** Any replica's answer proved a copy, also for a store that another replica knew as damaged.

**Fix.** A replica with a damaged object in a remaining store vetoes the removal until it has every required op itself.

**Tests.** `TestCopyCheckReportsDamagedObjects`, and a case in `copy_status_test.go`.

**Cost.** The command may wait for that replica's refill although another store is intact.
