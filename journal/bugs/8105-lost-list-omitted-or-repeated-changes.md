# 8105: Four wrong lists of `tail --lost` (CORE1, CORE2, CORE3, CORE5)

**Found by** a model-run test of the core.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Behind a TCP proxy, a stopped replica ended the list early with exit code 0 | The command took every error that wraps `io.EOF` for the end of the feed | With `--lost` no error is a success |
| The loss of a first promotion was omitted after two more forks | The ancestors of a replaced sibling were not accounted for | They are, like those of the present history |
| New voters that had not received the ops before their promotion made an empty list complete | `getVoterLog` counted any voter of the last epoch | It needs the log up to the start of that epoch |
| A replica that replayed its log had its changes printed twice | The feed served more than the survey had seen, and the unconfirmed ops began at the surveyed end | They begin after the last printed batch. The survey also waits for a replay, so that committed ops are not called unconfirmed |

By reading, the same test found that inherited changes were listed as lost if no replica of the fork had executed them yet. The comparison now waits for the
inherited log (`TestLostListWaitsUntilTheForkHasExecutedItsInheritedLog`). That was not shown on real processes.

**Tests.** `TestLostListOfAMinorityRepeatsNoOpAndFailsAtAClosedConnection`, `TestLostListFailsWithoutTheParentOfAReplacedSibling`,
`TestVoterLogBeforeTheStartOfItsEpochProvesNothing`. The missing wait had also failed `TestLostListRepeatsAnInterruptedDownload` on a busy machine.

**Cost.** The command waits up to `--timeout` for a replay.
