# 975: A crash with a blocked standard error never exits

**Found by** a model-run review of the code ([entry 181](../181-log-output.md)). The node froze, so its supervisor did not restart it.

**Cause.** The runtime writes its trace to descriptor 2 synchronously, with all goroutines stopped.

**Fix.** A node makes descriptor 2 nonblocking if it is a pipe or a socket. The log queue writes to a polled duplicate, so it
still waits for the reader and tears no line. A pipe is reopened through `/proc`, so its other writers keep their mode.

**Cost.** A trace loses what the reader's buffer does not take. A socket, or a pipe of another user, cannot be reopened, so other
writers of the same description got `EAGAIN` while it was full, until [entry 977](977-nonblocking-socket-lost-output.md).
A file on a stalled disk and a suspended terminal still block the exit. `TestKnownBugCrashTraceToASuspendedTerminalBlocks` shows
the second with a real crash. Reopening the terminal like a pipe ends that wait, but by reading it would truncate traces for a working one.

**Test.** `TestCrashWithABlockedStandardErrorExits` aborts a real gateway. Without the fix it hung with a pipe and with a socket.
`TestCrashTraceReachesTheReaderOfStandardError` and `TestNonblockingPipeLosesNoBytesAndKeepsTheModeOfOtherWriters` check that a
working reader still gets its output. Nothing was run under systemd or a container runtime.
