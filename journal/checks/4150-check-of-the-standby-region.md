# 4150: An independent check of the standby region

Six Go clients recorded their acknowledgements on six real replicas with a shared store. Each of about 82,000 acknowledged requests was in
exactly one of `tail` and `tail --lost`. The seven runs had paused and killed relays, a switch and its reversal, unequal, rebooted and absent
standbys, an interrupted and a second promotion, a lagging old voter, and an isolated region with tickets and with an event log.

| Finding | Result |
| --- | --- |
| With only the peer links cut, the old region's uploader sent its catalog edits to the promoted primary. Only the op numbers were checked, so a longer new log would have counted its own ops as archived. | An edit names its history. |
| HTTP callers know no history, so they can return to the old region. | [Fixed](../5000-histories-over-http.md) |
| `status` blames the network path while the old region still sells, and prints that region's commit op. | [Fixed](../5000-histories-over-http.md#misleading-answers-of-status) |
| A promotion that is repeated while the promoted replicas elect a primary is refused. The next repetition succeeds. | Open |
