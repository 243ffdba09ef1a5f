# 7103: A new process wrote to and read a replaced region (K14, 6077, CORE3)

**Found by** reading (K14), and by model-run tests of promotions (6077, CORE3).

**Symptoms.** While the old region was cut off from the promoted one, a new `hold` was acknowledged there and lost, `tail` printed its feed,
and 5 of 12 `backup` runs saved it with exit code 0, although the operator's files named the promotion.

**Cause.** Only a process that had talked to the fork knew of it. A new one took the first majority that answered.

**Fix.**
- Whatever loads the cluster file also reads `recovered-CLUSTER_ID` beside it, and refuses the histories that its fork replaces: the commands,
  the sink, `packlognode.LoadAccess` (through `MinHistoryID`), and every gateway, which covers the clients of all languages behind it.
- `FindPrimary` takes a primary with other voters than the cluster file only after all answers, and none whose history is known to be replaced.
- With standbys, `tail` and the sink first wait up to half of their timeout for a voter of the cluster file, and refuse the histories before its.

A history ID in the cluster file was dropped again, because 0.5 refuses unknown keys. Letting the record stop a replica's voting was dropped,
because it names a fork before that has served.

**Tests.** `TestCommandWithTheRecordRefusesAReplacedRegion`, `TestGatewayWithTheRecordRefusesAReplacedRegion`,
`TestNewConsumerWaitsForTheVotersOfItsClusterFile`, `TestPrimaryOfAReplacedRegionIsNotFound`.

**Cost.** An unreadable record stops every command and start beside it. With outdated roles in the cluster file and silent replicas, finding the
primary takes 2 s, and `tail` starts up to 15 s later. The clients' check is one comparison per connection.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted this, because a lease costs only availability. [8109](../8109-lease-from-the-standbys.md) has that attempt.

The two `TestKnownBugNewProcess*` tests remain for a process without the record, which reaches only the old region. Compare two executions. In
one, the standby region is down. In the other, it is cut off and has been promoted. The process, its files, the old region's nodes and all
messages among them are equal in both. In the first, the voters have a majority, and no acknowledgement waits for a standby, so they must
serve. They therefore serve in the second. A lease that the standbys grant would prevent it, but then the loss of the standby region would stop
the voters.

The same holds with edited roles but no record, if no listed voter answers: the file may as well be older than a promotion or a switch into the
answering region, which a consumer must follow.
