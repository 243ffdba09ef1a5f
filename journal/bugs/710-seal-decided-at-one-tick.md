# A stop in a bare majority could omit its seal

- **Found by:** simulator seed 7600131 at commit 62dfcc6.
- **Symptom:** after a graceful stop that lost the watermark, the replica waited for the absent peer, and the majority served nothing.
- **Cause:** the delay before a seal (operator 15) made one tick decide. A delayed message of the witness's earlier process made the witness look
  unverified at that tick. A short silence does the same.
- **Fix:** while a peer has acknowledged the stop and is not stopping itself, the stop waits up to 1 s more for it.
- **Cost:** that second, if the witness dies during the delay.
- **Test:** `TestStopSealsAlthoughItsWitnessIsSilentAtTheEndOfTheDelay`. The seed passes on that commit with this fix.
