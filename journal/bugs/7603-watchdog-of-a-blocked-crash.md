# 7603: A crash whose trace blocked never exited (K33)

**Found by** model-run reviews of the code (975, 977).

**Symptom.** With a suspended terminal as standard error, or a socket that filled during the trace, a crashed node stayed, and no supervisor restarted it.

**Cause.** The runtime writes the trace with all goroutines stopped. The earlier fixes changed the descriptor, which either loses traces or misses a late stall.

**Fix.** One goroutine declares a system call that never ends, so the runtime does not stop it. Each second it polls descriptor 2, and reads a counter that
a normal goroutine increments. After 10 consecutive checks without space and without an increment it calls `exit_group(2)`.

A kernel timer with SIGKILL that a goroutine postpones was not built: it would kill a node that is paused with SIGSTOP. The first version did not wait for
the watchdog's start, so the tests' immediate panic stopped it first.

**Tests.** `TestCrashWithASuspendedTerminalExits` and `TestCrashWhoseTraceFillsASocketExits` crash a real process, and time out without the watchdog. They replace
the two expected failures. `TestWatchdogSparesARunningProcessWithABlockedStandardError` checks the other direction.

**Cost.** One thread, and two wakeups per second. A node also exits if a garbage collection stops it for 10 s while the reader of its log is stalled.

**Not covered.** A regular file always polls as writable, so a trace to a stalled disk still waits for that disk. `TestKnownBugCrashTraceToAStalledDiskBlocks` shows that. Like a stalled archive
mount (553), such a wait is usually uninterruptible, and then `exit_group` would not end the process either.
