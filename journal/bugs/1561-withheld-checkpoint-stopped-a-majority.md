# 1561: A withheld checkpoint stopped a majority of an event log

**Found.** A model-run test of the fix of 1262. One backup was down, the other crashed before it reported an op's results, and a full disk
made the primary commit a marked checkpoint. The first backup returned, and the two never served. A lost third disk made that permanent.

**Cause.** `isWithheld` waited for an agreement that only the requester could complete.

**Fix.** The checkpoint is withheld only while a peer has reported other results, or another live replica has committed its op and has yet
to report it. The copy keeps the mark of 1341.

**Cost.** A diverged replica with a full disk can again give its results to a copy while the correct replica is down or behind. That is the open
bug of 1262. The bare majority still waits beside a live replica whose execution has stalled, until that one resumes or is stopped.

**Test.** `TestUnagreedCheckpointIsWithheldFromPeersAfterARestart`.
`TestKnownBugUnagreedCheckpointWaitsForAStalledReplica` shows the remaining wait at the source (`isWithheld`), and at a replica that has the copy (`hasMajority`).

**Left to try.** Let a replica whose execution makes no progress for a timeout say so in its heartbeats, and count it as stopped in `hasOutstandingReport` and
`hasUncomparedPeer`. That widens the open bug of 1262. Keeping the previous checkpoint and its log on a full disk would not, but needs reserved space.
