# 1162: A chain of 2c04144 was already applied with another target

- **Found by:** the model-run test of entry 1163, on real processes.
- **Symptom:** 2c04144 applied a refund with an operation ID, linked to a transfer without one. After the upgrade, the chain got
  `already_applied` with another target, and with a refund in place of the transfer.
- **Cause:** the comparison of entry 606 accepted any loss of the seat, although the tombstones record its kind and its target.
- **Fix:** it compares both. There is no cost.
- **Test:** `TestChainOfRulesVersion2ConflictsWithAnotherTargetOrKindOfLoss` failed before. Both cases conflict on real processes.

## Why it stays open

A chain of 2c04144 still gets `already_applied` with other unconfirmed holds, releases or extensions, and changes nothing
(`TestKnownBugChainOfRulesVersion2MatchesOtherUnconfirmedHolds`; the holds were also seen on real processes). Exchanges for two different
seats leave equal checkpoints once the hold is released (`TestRunsOfUnrecognizedRedeliveriesHaveEqualStates`).
