# 509: A restored backup of 2924e55 revived expired holds

**Found by** a model-run test of recovery. Two of three restored replicas started with trust, over 4 minutes after the backup.
A confirm succeeded minutes after the hold's expiry.

**Cause.** The rules advance only while every replica is live. Rules version 1 cannot record an outage that logged time omits.

**Fix.** The first op after a restore takes the rules that the live replicas share. Counting the outage under version 1 was
rejected, because wrong clocks would then end holds and keys for good.

**Cost.** An absent replica with an older build must be upgraded before it joins. A cluster whose upgrade from 2924e55 is
unfinished still treats such an outage as that release does.

**Test.** `TestRestoredMajorityLogsTheGapAfterABackupOfTheFirstRules` failed before.
The original case passes on real processes.
