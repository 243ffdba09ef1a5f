# 2120: A corrected jump is no lead

**Problem.** After [entry 2070](../2070-every-replica-checks-its-clock.md), about 1 of 1,000 simulator seeds logged a time up to 23 ms ahead of the true time, without any
fault of a monotonic clock.

**Cause.** When a replica set its estimate back after a long interval, it added the step to each peer's lead, so that a late sample would not correct the same
jump again. But a delayed message of a new primary also sets the estimate back, and the next message restores it. The leads stayed. Once that replica
was the primary, seconds later, they looked like a majority of faster clocks, and it stepped forward by their limit of 20 ms. The first guess, an echo from an earlier boot, was wrong.

| Option | Result |
| --- | --- |
| Also subtract forward steps from the leads | Not built: the slew, and a peer that is absent meanwhile, would still leave a lead |
| Clear the leads with each new estimate | Entry 2070 began so: a jump behind slow links is corrected twice |
| **Record the step as `correctedJump`**, which only cancels negative drift and expires after a round trip | Only measured drift advances logged time |

**A second find in those traces.** After a pause, a rebooted peer whose wall clock had stepped back could answer first and refute the pause, although a majority
of the monotonic clocks had run through it. Holds were then late by the pause. Such a peer's sample now waits while the others are a majority.

**What remains.** If they are no majority, a pause with a step back of the rebooted machines' wall clocks gives the same readings as a jump. The interval is
dropped, because a late end of a hold is the smaller error. Version 0.4 counted it, and so also counted every such jump.

The following argument holds only for a part of that case; [entry 2300](../2300-rebooted-wall-clocks-and-a-pause.md) fixes the rest. A pause P with wall clocks behind by E gives every node the readings of a jump P with wall clocks
behind by E - P, because Linux derives both local clocks from one source. With E = P, the jump is a single fault that the guarantees tolerate. A peer's
uptime would bound the interval from below, but not if that replica has moved to another machine. The test is `TestRebootedMajorityWithSlowWallClocksLooksLikeAJump`.

**Tests.** `TestRestoredEstimateDoesNotAdvanceAgainInTheNextView` and `TestWallClockOfARebootedMinorityDoesNotRefuteAPause`.
