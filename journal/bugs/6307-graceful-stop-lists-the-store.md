# 6307: D12: a graceful stop exited with 0 although the store had a gap

**Found by:** A model-run test of mixed faults.

**Symptom.** An archive file was deleted shortly before the stop. `tail --archive` then failed, although the logs had its ops.

**Cause.** The last pass checked only the ops after the last archived one, and its listing was up to a minute old.

**Fix.** After its uploads, the last pass lists the store and uploads each gap that the log can fill. A gap that remains gives exit status 1.

**Tests:** `TestCloseReplacesOrReportsADeletedObject`.

**Cost.** One listing per stop, within its 5 s.
