# 2300: When rebooted wall clocks may refute a pause

**Problem.** [Entry 2120](bugs/2120-a-corrected-jump-is-no-lead.md) says that a pause, with slow wall clocks on a rebooted majority, always reads like a jump. An independent
check found that true for only a part of the case, and false for the known bug's own test: no jump of 0.9 s explains wall clocks that lack 60 s. A jump
beside wrong wall clocks would, but then no clock is right, which the guarantees exclude anyway.

| Fact | What it distinguishes | Used |
| --- | --- | --- |
| A jump is no longer than the unconfirmed interval | A wall clock that lacks more has stepped, and refutes nothing | Yes |
| The age of the peer's process | The same for a wall clock that has advanced by less. That covers any pause with a short reboot. | Yes, in link version 4 |
| The other replicas | The first rebooted peer decided alone, even if the second had a right clock. Its sample now waits while it recovers, which delays no service. | Yes |
| The boot ID | After a mere restart the monotonic clock decides. Before, a forward step of that wall clock confirmed a jump, and holds ended early. | Yes, in link version 4 |
| The peer's uptime | More than the process's age, but wrong if the replica has moved to a running machine | No |
| Other local clocks | The kernel derives them from one counter, and a paused virtual machine gets no signal. Containers lack the hardware clock. | No |

**Verdict on the rest.** If the wall clocks lack less than both the pause and their downtime, a jump by that amount gives the same value on every clock of
every machine: `TestRebootedMajorityWithSlowWallClocksLooksLikeAJump`. One of the two executions must be excluded. Version 0.4 excluded every
jump. The guarantees now exclude the other execution: it needs wrong clocks on a majority instead of one machine, and it resells no seat early.
The bounds have a tolerance of 1 s, the resolution of a hardware clock, or an ordinary reboot would confirm a jump.

Suspending the holds, as after an unmeasured outage, is no fix: they would still expire late, and a jump of one clock would then refuse valid confirms.

**Tests.** Those of `clock_reboot_test.go`, and the former known bug's. All failed before.
