# 205: Detecting a silent primary in 50 ms

## Problem

A paused primary stalled writes for 290 to 305 ms, a killed one for 123 ms (the kernel frees its memory before it closes its
sockets), and one that could send but not receive for up to 1.4 s. The target is 100 ms from the fault.

## Options

| Option | Verdict |
| --- | --- |
| A fixed 50 ms in place of 280 | Liveness masks, clock samples and sealed starts share that timeout, and a uniform delay of 60 ms would change the view. Not built. |
| Silence of the primary's messages, adaptive | Does not see a primary that cannot receive. That one could abdicate after 50 ms without a majority, but then it also abdicates whenever its only live backup pauses. Not built. |
| **Silence of the primary's echo** | Chosen. Each message names the last one received from each peer. One rule covers a pause, a kill and either direction, and gives the round trips of 206. It costs 104 bytes per message, and a heartbeat every 10 ms instead of 40. |

Only the vote and the choice of a repair source use the new timeout. Repair had to: a new primary would otherwise ask the paused
one for its missing ops and wait 280 ms.

- **The timeout** is 1.5 times the third longest gap of 5 s. The longest would let one hiccup raise it above the target, and an outage is no sample.
- **A uniform delay** doubles in the echo: 40 ms on every node is a gap of 80 ms, and the late votes of two backups meet at the primary.
  So a tick counts against a peer only while a majority does answer.
- **The default lower bound** is `failure_timeout` less 230 ms. A constant 50 ms would override an operator who has set 30 s to ride out pauses;
  a fraction would give 5.4 s there.

## Measurements

One machine, 400,000 requests/s, stall in ms from the fault: paused 81, 80, 69; killed 93, 77, 67. One of them, from the fault: votes at 46 and 55,
view durable at 59, normal status at 60, first commit at 67, first result at 80. So the bound cannot rise to 70 ms. The last step is the first
1 MiB prepare on a replica whose encoder and result buffers are cold. A view change takes about four round trips, so with 8 ms between machines the
margin is gone; that was only simulated.

The host of these runs paused a primary's event loop for 93 and 112 ms when it was contended, and each pause caused a view change. The one under
load took 170 ms from the first vote to the first result, because the disk and the successor were stalled too. Overload caused none: the longest pause of the primary was 17 ms.

With 5 replicas at 400,000 requests/s the stalls were 63 (killed) and 71 ms (paused). That run was short of CPU from its start (p99 above 1 s), every replica paused for
60 to 175 ms, and the role moved four times in one second. So a replaced primary that answers again now raises all timeouts to twice its pause for 2 s.
That was only simulated: one view change in place of three (`TestShortPausesOfSuccessivePrimariesCauseOneViewChange`).

Heartbeats at every tick showed two clock tests one slew step of 5 µs that their phase had hidden. One now allows that step, and the other
delays its messages beyond `MaxTrustedSkew` explicitly.

Tests: `TestFailedPrimaryStallsWritesBriefly`, `TestUniformSlowdownCausesNoViewChange`, `TestMinFailureTimeoutFollowsARaisedFailureTimeout`.
