# 511: A stop of all replicas at once could write a seal

**Found by** a model-run test of the operator's tools. After signals 2 ms apart, a majority did not resume without the last replica.

**Cause.** A replica sealed its directory as soon as a peer that had not yet handled its own signal acknowledged the stop.

**Fix.** A replica seals only after 0.5 s, in which it learns of its peers' stops. Keeping the watermark beside the seal is unsafe
(entry 273).

**Cost.** A stop in a bare majority takes 0.5 s longer. The replica keeps voting meanwhile.

**Test.** `TestAnyMajorityResumesAfterNearlySimultaneousStops` failed before. On real processes a majority resumed after each of 51 stops.
