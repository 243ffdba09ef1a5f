# 518: An interrupted sealed stop or start stops a bare majority (partly open)

**Found by** a model-run test of the core. One of three replicas was down, and another restarted twice. It had neither a seal nor a
watermark, so the two waited. Nothing was lost.

**Fixed: a second SIGTERM.** The start consumes the seal before the witnesses accept it. A stop now waits up to 4.5 s for them, and
then seals again. `TestGracefulStopFinishesAStartFromASeal` failed before. The original case, whose witness takes 4 s, passes; it
failed with a first bound of 4 s.

**Open: a kill, or a slower witness.** `TestKnownBugKillBetweenWatermarkAndSealStopsABareMajority` shows both windows.

## Why it stays open

If the machine's memory is lost too, the start equals one from a snapshot that was taken in the same window, which must wait. Otherwise a fix is
left to try: the last row, with the seal kept beside the watermark from the stop until the witnesses accept it.

| Option | Verdict |
| --- | --- |
| Delete the watermark after the seal is synced | A kill would leave both. A copy could serve with the witness, while the watermark verifies a snapshot from just before the seal. |
| Keep the seal until it is accepted | A copy of the directory could repeat the same claim, and the witness would accept it again. |
| Bind that claim to the machine's memory | Possible, but it needs a new state in the model. Not built. |
