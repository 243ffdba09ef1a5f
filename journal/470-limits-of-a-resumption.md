# 470: A resumption must not outlive its certificate

## Problem

A model-labelled review compared the datagram resumption (entry 420) with that of TLS. Each ticket yields the
next, so one handshake opened connections without a time limit. RFC 8446, section 4.6.1, recommends a limit on such a series.
`crypto/tls` refuses a session whose certificate has expired, and calls `VerifyConnection` for resumed sessions too. The Go client
did neither, so it kept reconnecting, with its token, to the holder of an expired certificate or of one that its callback refused.

## Options

| Option | Verdict |
| --- | --- |
| Document that the series is like one long connection | That was the state. But release 2924e55 checked at every reconnection. |
| The gateway ends the series | A holder of a stolen key would not. |
| Keep the `tls.ConnectionState` for the check | It holds the exporter secret, and so every earlier key of the series. |
| **The ticket keeps the public part of the state and an expiry time** | A refused ticket causes an immediate handshake, as a reset does. |

The limit is 7 days, the longest lifetime of a TLS ticket. A limit of hours would send the long-lived connections, for which resumption
exists, through a handshake. The benchmark's dialer does not check, because a run is shorter than either limit.

`TestResumptionNeedsAValidHandshake` failed before the change in its three cases that expect a handshake.
