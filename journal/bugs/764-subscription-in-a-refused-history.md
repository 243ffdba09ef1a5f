# 764: A subscription followed a refused history

Found by a model-run test of the operator's tools. A replica with the directory of an abandoned restore served its sales
to a new subscription, which adopted the history of the first answer.

Each poll now finds the history that has a serving primary, and excludes the others, also for a saved offset. Without a
primary, a new subscription adopts a history only if all answers agree and are not a recovering minority.

`TestSubscriptionFollowsOnlyTheServingHistory` failed before the fix. The original case reports the real sales.
