# 054: A gateway that hears the primary but cannot reach it

The promise check's `gateway_cannot_send` cuts one direction of a gateway's links. The gateway still got the primary's
status, so it reported no outage, resent for ever, and its clients never moved. The simulator missed it: its random faults
include that cut, but its liveness phase impairs only replicas.

| Option | Verdict |
| --- | --- |
| Report an outage when no result arrives for some time | Overload and a slow majority look the same, and would move every client at the worst time. Not built. |
| The status carries the highest pack sequence received | Blind to the lost resend of a pack that arrived once and was dropped. Not built. |
| **The status counts the pack frames received on the link** | Chosen: 8 bytes per status and one map update per pack. |

A replica reads its links whatever its backlog, so the count grows as long as anything arrives. If it stays behind the
gateway's count and unchanged for 500 ms, the primary's frames no longer count as contact. After 3 s the link is closed,
so that a healed network does not wait for TCP's backoff.

`TestPrimaryThatReceivesNoPackIsAnOutage` covers the cut, a cluster that commits nothing, an idle gateway and a slow link.
`TestClientsLeaveAGatewayThatCannotSend` requires in the simulator that all clients are served within 4 s of a cut that
never heals; without the change it times out.
