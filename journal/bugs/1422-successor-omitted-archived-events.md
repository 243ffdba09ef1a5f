# 1422: A successor history omitted the archived events of its predecessor

**Found by** a model-run test of the operator's tools. After the runbook "Lost majority", `tail` printed 10,000 of 300,000 events and
exited with 0. The next restore copied only those.

**Cause.** The feed and `restore` read only the files of the present history and of those from which it was restored. The older ops
then looked pruned.

**Fix.** The feed adds the files of each predecessor, which the history ID names, up to the last op whose checksum the successor's log
or archive confirms (journal 1420). So it serves no lost op. The changes have the successor's offsets, like those in the surviving log.
`restore` copies the predecessors' files, and a restored feed adds them in the same way.

**Cost.** A start reads one more archive file per replica. `prune-archive` ends these changes, but leaves the predecessor's files to the
operator.

**Tests.** `TestSuccessorHistoryServesTheSurvivingOpsOfItsPredecessors` and
`TestArchivedEventsSurviveATrustAfterALostMajorityAndARestore` fail without the fix. The original case passes.
