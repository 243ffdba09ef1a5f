# 187: Each link has its own keep-alive and timeout

## Problem

A replica reset its links to a peer when no message of that peer had arrived for 2 s, on any link. That one rule caused three faults:

- Heartbeats on the control link hid a bulk link that a firewall had forgotten, and service stopped until TCP gave up.
- Messages from a moved replica kept the links to its old address open.
- The peer took each reset for a dead process, so a pause of 3 s changed the view at a `failure_timeout` of 30 s.

## Options

| Option | Verdict |
| --- | --- |
| TCP keep-alive and `TCP_USER_TIMEOUT` | They end at a proxy, and see no paused process. Not built. |
| Ping and pong | A ping waits behind up to 16 MiB of prepares. Not built. |
| A goodbye frame before a close, to keep the 2 s at any `failure_timeout` | An orderly close leaves a socket that retransmits to a dead address. Not built. |
| **Both ends send every 500 ms and time out by themselves, after `failure_timeout` + 1 s and at least 2 s** | Chosen. Timeouts count ticks, so a paused replica closes nothing. |

## Further cases

- A link also closes when the cluster file's address changes, and when the peer's messages come from another incarnation than the one that
  accepted it: DNS has changed while the old process still runs. That second rule has no test with real DNS.
- Links are keyed by incarnation, so a resumed old process neither evicts those of its replacement nor reports it as dead.
- A replica never closed a dead gateway's link, which kept its share of the window. Gateways now send keep-alives too.
- Clients need none: a waiting client pings after 0.5 s and reconnects 1.5 s later, and 60,000 idle clients would cost 120,000 packets a second.
  The change feed's connections already use TCP keep-alive.
- `0.0.0.0` bound IPv4 alone on the peer and client ports, but both families on the ports that package `net` serves. Now all do the latter.

## Tests

In `test/operations`, through a stateful proxy; each fails on 2d8a5a7: `TestServiceSurvivesAnIdlePeriodBehindAFirewall`,
`TestEachForgottenFlowIsReplaced`, `TestLinksToAnOldAddressClose`, `TestFailureTimeoutAboveTwoSecondsIsHonored`,
`TestIPv6AddressesWithAnIPv4WildcardListenHost`. The proxy's idle timeout is 1.5 s. The kernel's connection tracking was not tried.
