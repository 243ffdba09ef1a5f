# 829: Connect gave up before it had tried every address

In a model-run test with one live address of 16, 38 of 600 commands failed.

**Cause.** `Connect` counted failures, but a round covers only 8 addresses.

**Fix.** Both clients also require a failure of every address.

**Cost.** With more than 8 addresses that are all wrong, the error comes later.

**Tests.** `TestConnectGivesUpOnlyAfterEveryAddressHasFailed` fails without the fix; the TypeScript part has no test. In a rerun 0 of 200 commands failed.
