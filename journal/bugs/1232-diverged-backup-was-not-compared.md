# 1232: A backup with other results caused no comparison

**Found.** A model-run check of the result agreement (793). The status was still healthy 5 s after a backup had computed other
results. The next regular comparison can be 5 minutes away, and until then that backup completes no majority.

**Cause.** The primary ignored the report of an agreed op, and cleared a mismatch once a majority had agreed.

**Fix.** It compares reports with the last 1,024 agreed digests too, and requests a checkpoint that covers the first mismatch.
A backup that skips that checkpoint is compared at the next regular one.

**Test.** `TestMismatchOfABackupOutlastsTheAgreementOfAMajority`. In the rerun the backup has exited after those 5 s.
