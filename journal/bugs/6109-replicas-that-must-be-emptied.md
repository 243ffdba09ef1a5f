# K6, K7 and K12: replicas that have lost nothing, but must be emptied

**Found by** the simulator (K6, journal 4131), reading (K7) and the check of forced quorums (K12, journal 2135). All three stay open. Each
keeps one replica out until the operator empties it, and none loses data or gives a wrong answer.

**K12: an uncommitted op after the fork.** The returning replica has the same inputs in two runs. In one, its last op never reached a peer. In
the other, a founder acknowledged that op and then got an old copy of its disk, so the replica has the only copy of an acknowledged request.
Following would erase that copy, and moving it aside would hide it from `tail --lost`. A fix needs a `tail --lost` that reads such files.
`TestKnownBugUncommittedOpKeepsAReplicaFromFollowingAFork`.

**K7: more than 8 missed forks.** The fork record has a fixed size in the metadata and in the `fork` message. The catalog keeps 256 histories,
but not their inherited heads, which decide who follows. A fix changes both formats, and was not attempted.
`TestKnownBugReplicaThatMissedNineForksIsRefused`.

**K6: the first ID of a restored disk.** The disk could drop an ID under which it has no op. That would be a third way to change the history
of a data directory, beside joining and forking, for a case that needs a lost disk and then an old copy. It was not attempted.
`TestKnownBugFirstHistoryIDOfARestoredDiskIsRefused`.
