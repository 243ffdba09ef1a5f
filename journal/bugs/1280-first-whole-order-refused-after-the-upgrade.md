# 1280: A first whole refund or confirm was refused after the upgrade

**Found by** a model-run check of clients' requests against the promises.

**Symptom.** Under 2c04144 a reservation exchanges a ticket in place and then refunds it. After the upgrade, its first
`refund_reservation` or `confirm_reservation` without an operation ID got `operation_id_required`, where 2c04144 answers `ok`.

**Cause.** That seat's tombstone equals that of a loss under rules version 1, after which such an event may be a redelivery
([628](628-whole-order-across-an-upgrade.md)). No release recorded which rules versions have run.

**Fix.** `indexVersion1Losses` decides once, at the upgrade, and only a marked reservation needs an ID. A tombstone is certainly
of version 2 if its show was created after a deletion under that version, or if it follows another tombstone of version 2 and no
show was ever deleted. If the state has no ticket and no deletion of version 1, it is also enough that it follows such a
tombstone, or that the reservation has only tickets that it held in that show under version 2.

**Cost.** If those last two cases arise, the upgrade reads the tickets once, within one prepare. That was not timed.

**Tests.** `TestExchangeAndRefundOfRulesVersion2AdmitTheFirstWholeOrder` and `TestUpgradeDistinguishesLossesOfRulesVersions1And2`
failed before. On real processes that were upgraded from 2c04144, both events got the rejection before and `ok` after.

## Why it stays open

No rule can be right in every state. `TestRunsOfUnrecognizedRedeliveriesHaveEqualStates` has two pairs of runs with equal checkpoints,
"first loss" and "replaced seat". In each pair one run has a refund of version 1, and the other never ran that version.
`TestKnownBugLossesOfRulesVersions1And2HaveEqualStates` shows the run of each pair that gets the wrong result.

- **The rejection remains** where the state is undecided. In a cluster that never ran version 1, that takes a tombstone with the
  lowest indexes, of a reservation that at the upgrade has no ticket, a transferred one, or one of another show. In a cluster that has
  tickets of version 1 and has deleted a show, it also affects the shows from before the first deletion under version 2.
- **A command of 2924e55 can apply again**, as it does under 2c04144, if no ticket of version 1 is left in the whole cluster at the
  upgrade, and either its reservation kept a hold until it got another in that show, or a deletion freed an earlier tombstone.
