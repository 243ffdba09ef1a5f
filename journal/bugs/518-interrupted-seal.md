# 518: An interrupted sealed stop or start stopped a bare majority

**Found by** a model-run test of the core. One of three replicas was down, and another restarted twice. It had neither a seal nor a
watermark, so the two waited. Nothing was lost.

**Fixed: a second SIGTERM.** The start consumes the seal before the witnesses accept it. A stop now waits up to 4.5 s for them, and
then seals again. `TestGracefulStopFinishesAStartFromASeal` failed before. The original case, whose witness takes 4 s, passes; it
failed with a first bound of 4 s.

**Fixed: a kill, or a slower witness.** The disk has neither a seal nor a watermark until the seal is synced, and from the claim until the verification.
For those intervals the watermark file now has the seal, the last watermark and the claim. A disk that reaches them starts as a sealed one, and with
the same claim if it has that. The first case equals a copy of the sealed disk, and the second a paused process. A verification discards the record.

| Rejected option | Reason |
| --- | --- |
| Delete the watermark after the seal is synced | A kill would leave both. A copy could serve with the witness, while the watermark verifies a snapshot from just before the seal. |
| Keep the seal on the disk until it is accepted | A copy of the directory could repeat the same claim, and the witness would accept it again. |

If the machine's memory is lost in those intervals too, the start equals one from a snapshot that was taken in them, and must wait, as after any
reboot in a bare majority.

**Cost.** Two more values of the watermark file's selector, which earlier releases take for no watermark.

**Tests.** `TestKillBetweenWatermarkAndSealStopsNoBareMajority` was the expected failure, and
`TestBareMajorityResumesAfterKillsDuringASealedStopAndStart` failed before. In the model a restart now keeps such a claim. The simulator's check of a
sealed start takes the generation before that claim. On real processes, three kills in each interval stopped the cluster before, and none does now.
