# A stopping primary abandoned its transfer (K29)

- **Found by:** `TestRollingRestartFailsNoRequest`, which failed once on a busy machine (journal 492).
- **Symptom:** "stopping without a primary transfer: no backup is in normal status". The peers then waited for the closed links.
- **Cause:** a new primary serves before its backups have reported the new view. `TransferPrimary` took those milliseconds for the absence of a successor.
- **Fix:** a live backup in a view change is a reason to wait. The transfer is refused only if every backup is down or recovers.
- **Cost:** none. The wait stays within the 2 s of a stop.
- **Test:** `TestNewPrimaryAcceptsATransferBeforeItsBackupsAreNormal` withholds the backups' reports. It failed with the same message without the fix.
