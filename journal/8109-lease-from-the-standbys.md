# 8109: A lease from the standbys (K14, failed)

The bug is that of [7103](bugs/7103-new-process-in-a-replaced-region.md): a new process without the record writes to a replaced region.

**Attempt.** Commit f53563e9 has it, and 1906abc1 reverts it. A voter prepared and answered reads only
while enough standbys to intersect every majority of their region had echoed one of its messages within 2 s. A fork waited 3 s before its first request.

**Result.** On real processes the replaced region no longer acknowledged the hold of `TestKnownBugNewProcessWritesToAReplacedRegion`.
But it failed `TestVotersServeWithoutTheirStandbyRegion`: three running voters accepted no request once the standbys were gone. That breaks the
promises that a standby delays no request, and that a majority of the voters serves. `TestKnownBugNewProcessReadsTheFeedOfAReplacedRegion` still showed its bug.

**Not built.** A command that detaches lost standbys shortens that outage, and does not remove it. A witness at a third site removes it, but is a further
role, and a promotion would then need that site.

**Kept.** Once its history serves, `recover` tells each replica of a replaced history that it reaches and the fork does not (`POST /v1/served-fork`). That
replica stops voting, and its notices stop its peers. So a repetition ends the old region as soon as the operator reaches it
(`TestPromotionStopsARegionThatOnlyTheOperatorReaches`). It tells no fork that the record does not know. Since [8102](bugs/8102-interrupted-recovery-and-its-record.md) the
record of an interrupted run protects too.
