# 7414: What an upgrade from 0.4 cannot supply (L8, K52, open)

Found by model-run tests of the upgrade ([2100](../checks/2100-check-of-the-single-cases.md)).

## Changes of rules version 3 lack their operation ID

`TestKnownBugChangeOfRulesVersion3LacksItsOperationID` shows it.

**Failed attempt.** `recordOperationID` ran under every rules version. A replay then had the IDs, and `TestRulesVersion2EqualsTheRelease` and `TestRulesVersion3EqualsTheRelease` failed: an old log no longer gave the
changes that it had given. One offset would have had two contents, by whether a replica replays it or reads what 0.4 has recorded.

## Missing ops were only a notice (fixed)

This entry claimed that a replica of 0.4 does not report which ops it has. Its status has `archive_ranges` and `oldest_replayable_op`. Ops that those exclude too are now a problem.
No command can accept their loss before the upgrade ends, so `status --allow-missing-ops` makes them a notice until then. `TestMissingOpsAreAProblemDuringAnUpgrade` shows it.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted some or all of this, so a fix remains to try.

- **Changes.** A recorded change outlasts the log of its op, and then nothing has its operation ID. Before that, adding it breaks the equality above.
- **A list through a node of 0.4** (`TestKnownBugListThroughANodeOfTheFourthReleaseRepeatsASeat`). The caller's requests can reach only a gateway and a replica of 0.4, as they do before any node is upgraded.
  No code of a later release runs, and stopping those nodes would end the rolling upgrade.
- **The majority's check** (`TestKnownBugNoMajorityChecksTheChangesOfRulesVersion3`). A replica of 0.4 reports no digest of its changes, and the first upgraded replica has no other peer. Waiting for one would stop the cluster until two are upgraded.
