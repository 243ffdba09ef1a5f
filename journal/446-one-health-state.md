# 446: One health state per peer, and which rules pay

## Problem

`vsr` had eight liveness predicates and several guards against needless view changes, and it was not known which of them a test needed.

## One state

A peer now has one ordered `failuredetector.Health`, and each rule compares it with a threshold. That changed two rules: a backup votes at once
against a primary that says it receives nothing from that backup, and repair drops its requests to such a peer. Both used to wait for the
echo timeout too. The contact with a peer of another history or generation stays separate, because its messages must not make it live.

## Each rule alone

Each rule was disabled alone, and the scripted tests of the simulator and `vsr` were run.

| Rule | A test that fails without it |
| --- | --- |
| A silence counts only while a majority answers | `TestUniformSlowdownCausesNoViewChange` |
| Timeout backoff after a replaced primary answers again | `TestShortPausesOfSuccessivePrimariesCauseOneViewChange` |
| A primary must be slow for 300 ms | `TestUniformlySlowDisksOfAnIdleClusterCauseNoViewChange` |
| Transfer suppression of a new primary | `TestRoleThatMakesEveryReplicaSlowMovesOnce` |
| Forwarding beyond one hop | `TestPacksCrossSeveralBackups`, `TestPacksAvoidAPeerLinkThatLosesLargePackets` |
| The timeout of a view change grows | None did. Added: `TestViewChangeThatNeedsMoreThanItsFirstTimeoutFinishes`, in which no view starts without it. |
| No whole prepares for a lagging backup | None did. Added: `TestLaggingBackupWithoutGatewayLinksGetsNoLivePrepares`, 0 against 600 prepares in 1 s. [Entry 006](006-pack-fan-out.md) has the gain. |
| The echo timeout follows recent gaps | None did. Added: `TestOnlyRepeatedGapsRaiseTheEchoTimeout`, which checks the documented rule and shows no gain in a cluster. |

So none was deleted. The two backoffs and the suppression were not merged: they have different triggers, and each has a test that the others do not pass.

`GatewayStatus.LaggingMask` stays in the gateway, because a primary of release 2924e55 still sets it. `vsr` and storage now share one metadata type.

## `storeOrdered`

`BenchmarkOnSaleDuringSnapshot`, five alternating runs on a busy machine, in ns per event of the apply stage:

| Store | Runs | Median |
| --- | --- | --- |
| Assembly | 370, 336, 296, 411, 325 | 336 |
| `atomic.StoreUint64` | 427, 431, 325, 372, 376 | 376 |

The assembly won four of five pairs and stays. The evidence is weak: the decode stage, which does not use it, differed by 6%.
