# 243: Testing the upgrade from 2924e55

A rolling upgrade needs two builds to agree on links, state hashes, checkpoints and the change feed at once. The simulator runs one
build with two ranges of rules, so it cannot see a change that both ranges share. Committed files show what an old build wrote, but not
what it accepts.

| Option | Verdict |
| --- | --- |
| Commit the release's binary | Tens of megabytes, for one platform |
| **Build the release from the repository's history** | Needs a full clone; the tests skip without the commit. With `-trimpath` the build cache makes later builds cheap. |

`TestRollingUpgradeFailsNoRequest` runs Go clients of both builds, HTTP callers with and without keys, and the release's feed consumer.
In the mixed cluster it makes every replica the primary, compares state hashes, transfers state in both directions, and reverts one
upgraded replica. It runs once with replicas first and star replication, and once with a gateway first and fan-out.

`TestKilledClusterOfTheSecondReleaseUpgradesAndRestores` kills all replicas under load, and later restores the release's backup with an
archive that both builds wrote.

`test/formats/testdata/v2` keeps the release's files for clones without history. A state hash does not cover the results of requests that
change nothing, so the sample also lists the checksum of every reply.
