# 422: What each mechanism of the request path gains

Each mechanism was disabled alone, and the tests of its package ran without the policy vectors, which fail at any change. Figures are with / without
it, in the fleet models of [280](280-client-policy.md) and [290](290-datagram-loss-recovery.md) unless an entry is named. The test, without its prefix
`Test`, failed. A `*` marks a new test. Its bound lies between the two figures.

| Mechanism | Gain | Test |
| --- | --- | --- |
| **Probes** | | |
| Probe for a late request | Paused gateway, p99.9: 47 / 1,503 ms | `OneSlowGatewayIsHidden` |
| Probe for late replies | A delay of 5 or 25 ms is hidden / is not | simulator: `OneSlowGatewayDoesNotSetTheP99` |
| Only from the second late reply | Both gateways stutter, p99: 279 / 305 ms | `ClientsDoNotOscillateBetweenThrottledGateways` |
| The margin doubles per missing token | 279 / 301 ms | The same |
| Hold-off after a move | 279 / 303 ms | The same |
| Token bucket | 279 / 309 ms; at most 26 / 36 copies in 40 s | `CopiesStayWithinTheirBudget` |
| Silence ends the hold-off | Zone outage, longest wait: 698 / 1,698 ms | `ZoneOutageJustAfterMovesDelaysNoRequestForASecond` |
| The pong reports the gateway's latency | Replica stall, recovery: 1.09 / 2.60 s | `CommonStallIsNotAmplified` |
| Wait after a slow pong | 1.09 / 1.51 s | The same |
| The estimate rises at once | Gateway stall, recovery: 1.96 / over 3.4 s | The same |
| The recheck waits while latency falls | 1.96 / 2.67 s | The same |
| Recheck | Move after under 2 / 14.8 s | `SessionMovesSoonAfterOnlyTheStandbyGatewayHasRecovered` |
| Replies stay late without a token | A delay of 13 ms is left / absorbed | `RepliesStayLateUntilTheBudgetAllowsAProbe` |
| The estimate falls at once | Pause after a stall, p90: 77 / 378 ms | `PausedGatewayIsHiddenSoonAfterACommonStall`* |
| Later ping of the active gateway | Link stall, recovery: 1.96 / 2.19 s | `PauseOfBothGatewaysCostsOnePing`* |
| An unanswered ping raises the estimate | 1.96 / 2.15 s | `RepliesThatAreAsLateAsThePongCauseNoSecondProbe`* |
| No comparison with an idle gateway | 0 / 23 moves in 5 minutes | `IdleStandbyGatewayAttractsNoClient`* |
| **Connections** | | |
| Resumption | [420](420-resumption.md) | `ClientReconnectsWithoutAHandshake`* |
| Handshake spread | Opening, p99: 217 / 1,339 ms | `StandbysDoNotDelayAnOpening` |
| No urgent dial if both gateways lack a primary | 775 / 7,692 handshakes | `OutageOfAllReplicasCausesFewHandshakes` |
| Routine check | Longest wait: 47 / 4,301 ms | `StandbyIsUsableAfterALongFault` |
| Rounds over the gateways | 3 ms / no service | `ClientsFindAGatewayThatServes` |
| Standby in another zone | Behind a load balancer: 0.2 / 52 s | `ZoneOutageDelaysNoRequestForASecond` |
| Dial another zone first | 200 / 228 handshakes | `StandbyInAnotherZoneTakesOneHandshake`* |
| Dial a reached gateway first | 2.9 / 18 s | `UnreachableLearnedGatewaysDoNotDelayAReconnection`* |
| Return to the preferred gateway | A restarted gateway has its share / no client | simulator: `ClientsSpreadOverLearnedAndRestartedGateways` |
| Backoff of returns | 4.7 / 13 moves | `ClientsRarelyReturnToAStutteringGateway`* |
| Backoff of standby dials; of reconnections | 7 / 159; 22 / 392 dials | `DialsToStoppedGatewaysBackOff`* |
| Backoff of the connect timeout | Service at a delay of 4 s / none | `ClientsConnectThroughADelayAboveTheConnectTimeout`* |
| Backoff of the outage timeout | At most 9 / 27 connections | `ClusterWideOutageCausesFewReconnections` |
| Backoff of pings before a welcome | 34 / 116 pings | `NewClientsPingRarelyDuringAnOutage`* |
| Only most gateways' refusals count | The session continues / ends | `OnlyRefusalsOfMostGatewaysEndASession` |
| Fallback after two short flows | Service / none | `FirewallThatPassesOnlyTheFirstPacketsCausesAFallback` |
| **Resends** | | |
| Backoff of the retry timeout | Slow replies cause no / one copy each | `SlowRepliesDoNotEachCauseACopy` |
| Backoff of the pause after `busy` | 56 / 404 copies per second | `RepeatedBusyStatusSlowsTheResends`* |
| One at a time after a second gap | 189 / 2,080 copies of 64 requests | `PathThatAlwaysReordersCostsAtMostThreeCopiesPerRequest`* |
| **Datagrams** | | |
| Reordered payloads are kept | p99: 94 / 4,585 ms | `ReorderingCausesNoDelayAndNoRetransmission` |
| Congestion window | Duplicates on a limited link: 2 / 12% | `LimitedLinkCarriesNoDuplicatesAfterAnOutage` |
| No early probe after own losses; jitter | 1.5 / 9 to 12%; 1.5 / 2.1% | The same |
| Full packets to a saturated gateway | Under 0.8 / 0.89 packets per request | `SaturatedServerLowersThePacketRate` |
| The same after a probe; backoff of probes; a full packet postpones one | 0.97 / 1.25; 1.15; 1.04 | `PausedServerGetsFewerPacketsAndRecovers` |
| A probe carries held output | 1% loss: 1.3 / 1.4 times the healthy p99 | `ProbeCarriesTheHeldOutput`* |
| Early probes | 1% loss, p99: 17 / 149 ms | `RandomLossCostsFewRoundTrips` |
| Only on a lossy path | Congestion ends / persists | `CongestionEndsAfterAPause` |
| Not while the gateway lags | Up to 1.43 / 1.54 times the healthy p99 | `EarlyProbesHideLossAndCostNothingOtherwise` |
| Unanswered unless something is lost | p99: 35 / 332 ms (290) | `EarlyProbesDoNotProlongAShortStall` |
| **Gateway** | | |
| At most 512 writes per iteration | p99: 1.3 / over 10 s ([291](291-saturated-gateway.md)) | `RepliesSharePacketsWhileInputExceedsTheFlushLimit` |
| One heartbeat per second | [421](421-stalls.md) | `PausedClientsGetAboutOneHeartbeatPerSecond`* |
| No forwarding at the end of a stall | 0 / 2 resends of the window (421) | `StallOfAllReplicasStartsNoForwarding`* |
| Pack interval from the link time | 160 gateways, p50: 30 / 36 ms with a limit of 6 ms ([301](301-pack-interval.md)) | `UplinkSpacesItsPacksByTheLinkTimeWithFanOut`* |
| A pack leaves a full pipeline | p99: 95 / 123 to 148 ms ([206](206-slow-primary.md)) | `FullPipelineHoldsARequestBackBriefly` |
| Keep-alives | A dead connection stays 75 s / an hour | `OnlyAClientThatAnswersKeepAlivesKeepsItsConnection` |
| Newest handshake first in an overload | [144](144-handshake-overload.md) | `HandshakeOrder` |
| Handshakes get half of a busy loop | [292](292-handshakes-on-the-loop.md) | `HandshakeWaitsForQueuedOutputButIsNotStarved` |
| Standby handshakes wait | Not measured alone | `StandbyHandshakeFollowsALaterFirstConnection` |
| The pong counts loop delays; a stall from the last result | Not measured alone | `StandbyPongReportsTheWaitInTheSockets`; `StandbyPongCountsAStallFromTheLastResult` |

## Removed

| Mechanism | Without it |
| --- | --- |
| A sample counts as at most twice the estimate | Fewer pings in a slower cluster, 2.5 instead of 3.9%, and p99 268 instead of 279 ms when both gateways stutter. One stuttering gateway: p99.9 52 instead of 47 ms. |
| A move lowers the estimate | No change |
| Checks wait for a token | No figure changes by more than 3%. |
| Full packets while a reply is overdue | It doubled the latency of a slowdown ([421](421-stalls.md)). |

The random part of the probe margin stays, and only the vectors pin it. A constant 20 ms hides a paused gateway sooner, in 28 instead of 47 ms, but a zone
outage after moves takes 862 instead of 698 ms.

## Tuning values

Numeric constants and option defaults outside tests, without those of wire formats and sentinels. Buffer sizes and limits are included.

| | `clientcore` | `datagram` | `eventloop` | `gateway` | All |
| --- | --- | --- | --- | --- | --- |
| 2924e55 | 38 | 28 | 34 | 41 | 141 |
| Now | 31 | 20 | 42 | 45 | 138 |

## Who decides a move

[281](281-who-decides-a-move.md) compared a tuned policy with an undamped sketch, so its rows on common stalls proved little. The model's cluster now suspects at
most half of the gateways, for at least 1 s, and only a client with a late request moves. Without the first two rules, notices flapped and the stutter gave 6,037 ms.

| | Clients | The cluster | The cluster, damped |
| --- | --- | --- | --- |
| One gateway pauses: p99.9 | 47 ms | 36 ms | 40 ms |
| Zone outage: longest wait | 253 ms | 102 ms | 102 ms |
| Recovery from a stall of the link; gateways; replicas | 1.96; 1.96; 1.09 s | 1.71; 1.99; over 3.4 s | 1.68; 2.41; over 3.4 s |
| Both gateways stutter: p99 | 268 ms | 4,602 ms | 1,561 ms |
| Replies are delayed by 200 ms: p99 | 2.5 ms | 203 ms | 203 ms |

The decision stands on the last row, which no implementation can change, and the model charges the cluster nothing for messages between nodes. The design
has not run on processes. A combination of both would shorten a zone outage, which is already within its bound.

## Repeated gaps

Simulator seed 4451960 at 7b4acb8 made too little progress: a gateway link reordered packs, and a client resent its whole window for every one or two
applied requests. A second gap in the same requests now makes them go one at a time, as `busy` does.
