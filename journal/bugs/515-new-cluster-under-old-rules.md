# 515: A new cluster could serve under old rules

**Found by** a model-run test of ticketing. One replica was lost during the bootstrap, and the others were trusted. A redelivered
refund then applied twice.

**Cause.** A history began at the lowest rules version, and advanced only while every replica was live.

**Fix.** The history ID holds the version that all replicas announced at the bootstrap, and a silent replica counts with that.

**Test.** `TestHistoryBeginsWithTheRulesThatAllReplicasHadAtTheBootstrap` failed before. The original case passes.

Two simulator tests had reached rules version 1 through this defect. `TestUncommittedRulesChangeEnablesNoSalesChannel` now
upgrades a replica before the first op, with the same expectations. `TestFixedSeeds` now requires that the model checks every
request, and `TestUpgradeFromTheFirstRulesUnderFaults` covers the old rules.
