# 7105: `tail --lost` guessed whether its list was complete (rest of 6122)

**Found by** model-run tests of promotions and forced quorums.

**Symptoms.** After two replicas had moved to empty machines, the command omitted the events on their former ones, and exited with 0. And it
exited with 1 after a lossless fork if any replica had ever been removed.

**Cause.** It inferred a gap from silent and removed replicas. A replica in the new history did not say whether it had brought its log.

**Fix.** A voter records in its metadata that it has entered a fork with its complete log, for each of the last 8 forks. A founder counts only
with its watermark or under `--no-old-disk`. The list is complete if, for each replaced history, these voters and those that still have that
history intersect every majority. Otherwise the command prints what it has, and exits with 1. The rule about removed replicas is gone.

Older histories count too, or a second, lossless fork would hide the loss of the first. Their replicas have usually been emptied, so
`--since-history` omits them.

**Tests.** `TestLostListFailsWithoutTheFormerMachinesOfMovedReplicas`, `TestLostListIsCompleteIfTheVotersHaveKeptTheirLogs`,
`TestEarlierRemovalLeavesTheListOfLostChangesComplete`, `TestLosslessForkDoesNotHideTheLossOfAnEarlierOne`.

**Cost.** 8 bytes of metadata that 0.5 ignores. Exit code 1 replaces a warning, also for the forks of 0.5 that most voters have followed.
