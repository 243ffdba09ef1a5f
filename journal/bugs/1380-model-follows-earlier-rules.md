# 1380: The reference model now stays in step across an upgrade

A model-written audit found that the simulator stopped comparing with the reference model after one request under earlier rules.
[Entry 967](967-model-across-an-upgrade.md) covered a part.

**Change.** Under rules versions 1 and 2 the model applies each chain that the machine has accepted, and compares the results of its
writes. From the upgrade on it compares every result. The simulator has no switch that turns it off.

**Not predicted.** Before the upgrade: rejections, lookups, repeated holds, and which free block a search selects. The releases' digests
freeze those. After it, the model also allows three rejections, each only for a reservation whose earlier record is incomplete:

| Status | Case |
| --- | --- |
| `operation_id_required` | A whole confirm or refund without an ID, after a sale or loss of version 1, or the case of [1280](1280-first-whole-order-refused-after-the-upgrade.md) |
| `already_applied` | An operation ID of version 2, with the same recorded fields |
| `reservation_conflict` | The retry of a hold of version 1 beside an adjacent one of the same second |

**Tests.** `TestUnrestrictedTrafficMatchesModelAcrossUpgrades` gives the earlier rules all of the generator's traffic, with chains, operation
IDs, whole reservations, channels and deletions. It upgrades only when no record of a deleted show awaits reclamation. 5,000 seeds passed for
each of its three upgrade paths, and 1,500 for `TestUpgradeFromTheFirstRulesUnderFaults`. They found no new bug.

| Mutation of the product | Earlier tests of the upgrade against the model | Now |
| --- | --- | --- |
| No operation tombstone of version 2 matches | Pass | Fails |
| The order lines that version 1 has lost are ignored | Pass | Fails |
| The upgrade indexes no show ID (simulator) | Pass | Fails |
