# 824: Rejections halved the keys of successful holds

In a model-run test of the clients, 288 of 800 keyed holds got 503 after a flood of rejections.

**Cause.** Rejections filled half of the main ring before their reserve.

**Fix.** From rules version 3 they use only the reserve.

**Cost.** With default limits, rejected holds get 503 instead of their rejection after half as many keys.

**Tests.** `TestRejectionsTakeNoKeysOfSuccessfulHolds` fails without the fix. `TestFloodOfRejectionsRefusesNoSuccessfulHold` and `TestFullTablesRefuseNoConfirmAndNoAdministrator` expected the old placement. In a rerun all 800 succeeded.
