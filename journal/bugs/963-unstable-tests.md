# 963: Tests that depended on an idle machine

The first two failed in model-run tests on a busy machine. A model-written audit named the others.

| Test | Cause | Change | Passes, with no failure |
| --- | --- | --- | --- |
| `TestRollingUpgradeFailsNoRequest` | A transfer skips a slow backup by design, so 12 transfers need not reach every replica. | A replica that they miss gets the role while the other backup is stopped. | 2 for each release with that path forced |
| `TestKilledClusterOfTheSecondReleaseUpgradesAndRestores` | The `backup` of 2924e55 fails during a view change. | The setup repeats only that release's command, and only if the view has changed. | 4 |
| `TestSlowPrimaryLosesItsRole` | Each attempt used one of 600 seats. | From 500 on, it holds and releases one seat. | 10 |
| `TestWritesThatWaitedForPausedNodesDoNotApply` | Its 31 s began before the writes were sent. | They begin once all are sent. | 4 |

These did not fail at a load average of 100 to 480, and are unchanged. Eight runs of each of the first four were on two shared cores.

| Test | Runs |
| --- | --- |
| `unreachable_primary` | 20 |
| `TestDevRunsTheCommandsThatItSuggests` | 20 |
| `TestCommandsWaitThroughViewChanges` | 20 |
| `reinstate_primary` and `kill_during_rollback` | 20 |
| `TestStandbysBehindHAProxyHideAPausedGateway` | 12 |

By reading, `unreachable_primary` still fails if a stall of the machine changes the primary.
