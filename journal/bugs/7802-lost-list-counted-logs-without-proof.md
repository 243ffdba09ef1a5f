# 7802: `tail --lost` counted logs that prove nothing (REFORK2 to REFORK4)

**Found by** a model-run test of journal 7105.

**Symptom.** The command omitted an acknowledged sale and exited with 0, if a counted disk was an old copy, was damaged, or had missed its demotion.

**Cause.** Two rules decided what counts. One took every follower of a fork, and the other every voter that had stayed behind, in any epoch.

**Fix.** `getVoterLog` decides both. A damaged log, and one that may have ended its epoch, count for nothing. The others count only in the last
epoch that any replica reports, and only with a watermark. A replica records that it had one when it stops voting for a successor. For
rebooted disks, `tail --lost --no-old-disk` is the operator's statement.

**Tests.** `TestLostListCountsOnlyCurrentUndamagedLogsOfTheLastEpoch`, `TestEachAcknowledgedHoldIsKeptOrListedAsLost`. The tests that reboot the
replaced replicas and the promise check pass the flag, which is the earlier rule for old disks.

**Cost.** Exit code 1 after a reboot without the flag, and for replaced replicas that run 0.5. 73 more bytes of metadata, which 0.5 ignores.
