# 1522: The change feed refused an op that it retained

**Found by** event log seeds 11656496 and 1657197. In the first, a consumer asked for op 17 and got "not retained", which makes it discard its offset, while the
replica offered every op from 3 on.

**Cause.** The replay had started from op 0 and waited for a slow disk. A checkpoint at op 2 then completed, and the log recycled the replay's
next op. The cursor reported that as final, although a replay from the new checkpoint reaches op 17.

**Fix.** If the log has recycled a replay's next op since it chose its base, the cursor starts a new replay. That one reports
the error if no base remains.

**Test.** `TestReplayWhoseNextOpIsRecycledResumesFromALaterBase` failed before.
