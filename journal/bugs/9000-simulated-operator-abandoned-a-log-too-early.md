# 9000: The simulated operator could give up a log that no stopped replica had

**Found by** a model's reading of the change of [8607](../checks/8607-three-failed-seeds.md).

**Symptom.** None in a run. `withholdsHead` was true for a stopped replica whose log ended one op before the inherited head, or had another prepare there. The operator then passed
`--abandon-inherited-log`, which could hide that the cluster had lost that head.

**Cause.** `syncedLog` is indexed by op, so its length is one more than its last op.

**Fix.** The stopped disk must have synced the checksum of the head. That is stricter in every case. The oracle still fails if a committed op is lost.

**Check.** Seed 7411227 of `eventlog-regions` passes, and times out if the operator never passes the flag.
