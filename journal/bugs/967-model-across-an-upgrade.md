# 967: No model checked the state of earlier rules

A model-written audit found that the simulator stops comparing with the reference model after one request under earlier rules.
[Entry 1380](1380-model-follows-earlier-rules.md) ends that.

`TestUpgradedMachineMatchesModel` covers a part. It creates a venue, holds and sales under rules version 1 or 2, upgrades, and compares 200
random requests with the model. It avoids two intended differences: the operation tombstones of version 2, and the whole
confirmation without an operation ID after a sale of version 1.

`TestUpgradedMachineMatchesModelAfterRefundsTransfersAndExpiry` adds releases, extensions, blocks, refunds, transfers, searches and expiry before
the upgrade, under both versions. Three combinations already differ from the model before the upgrade, so their parts run separately: searches
with expiry, and under version 1 lost seats with searches or with expiry. After a loss under version 1, confirms and refunds get an operation ID,
which the product then requires. Chains, commands on whole reservations and operation IDs before the upgrade are not covered.

**Open:** of 2,000 seeds for each version, one differed: seed 825 of version 1, beyond the test's 100. The retry of a hold got `reservation_conflict`
instead of `repeated`. That also happens if the reservation held the adjacent seat by another event in the same second, which
`TestKnownBugRetryOfAnAdjacentHoldOfRulesVersion1Conflicts` shows.

## Why it stays open

Two holds of one seat each under version 1 leave the same checkpoint, byte for byte, as one hold of both seats under version 0
(`TestRunsOfUnrecognizedRedeliveriesHaveEqualStates`). A hold of the first seat is a retry in one run, and must get `repeated`. In the other
it has another quantity, and must conflict (`TestPartOfAHoldOfRulesVersion0IsNotARetry`). The state does not record whether or when version 0
ran, so no rule can answer both. Only tickets that are still held are affected, so the case ends with the last hold of 2924e55.
