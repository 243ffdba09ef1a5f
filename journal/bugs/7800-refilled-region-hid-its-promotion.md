# 7800: A refilled region hid its promotion (REFORK6)

**Found by** a model-run test of the fixes of `recover`.

**Symptom.** West was promoted, lost its disks, and refilled from east. `--promote-region east` then began no history and paused no sale, so a
seat was sold twice. With the record it exited with 3 for ever.

**Cause.** "Every replica has this history" overrode the record and the roles of the cluster file. A refilled replica proves nothing.

**Fix.** That rule holds only if neither the record, a pending fork, a node nor the roles show a successor. `--trust-disk` had the same gap for a
serving fork, and now needs `--abandon-inherited-log` there.

**Test.** `TestRefilledRegionRefutesNoEvidenceOfItsPromotion`.

**Cost.** With outdated roles in the cluster file, a promotion of the serving region forks and pauses the sales.
