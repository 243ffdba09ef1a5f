# 8108: A promotion refused a standby that the region did not know (CORE6)

**Found by** a model-run test of the core.

**Symptom.** The addition of a fourth standby had not reached its region when the voters were lost. `recover --promote-region` exited with 1.

**Cause.** It requested every replica that the cluster file lists in the region as a voter.

**Fix.** It omits those that no running replica of the region knows, if at least three remain. `status` then advises `member add`.

**Test.** `TestPromotionOmitsAListedReplicaThatIsNoMember`.

**Cost.** None.
