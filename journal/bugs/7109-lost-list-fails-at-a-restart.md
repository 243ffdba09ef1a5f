# 7109: `tail --lost` failed if a replica restarted during the download of its log

**Found by** a model-run test of consensus and recovery, in 7 of 189 calls just after the absent replicas had started.

**Cause.** A replica restarts when it hears of the fork. The command repeated its other reads, but not the download of the unconfirmed ops.

**Fix.** It repeats that until `--timeout`, and prints no op twice. Two of those failures said "corrupt data". They are probably truncated
downloads too, which was not proven.

**Test.** `TestLostListRepeatsAnInterruptedDownload`. **Cost.** A log that stays unreadable fails after the timeout.
