# 977: A nonblocking socket lost crash traces and failed other writers

**Found by** a model-run check of [entry 975](975-crash-with-a-blocked-standard-error.md). With a socket of the default size as
standard error, a working reader got 3 to 18 KB of a 53 KB trace. Another writer of that socket failed after 180,224 of 3,000,000
bytes, although the node had exited.

**Cause.** That fix set `O_NONBLOCK` in the inherited open file description. The runtime's many small writes fill a socket quickly.

**Fix.** A description that cannot be reopened keeps its mode. The log queue polls it before and after each line, and while it is
full, descriptor 2 refers to `/dev/null`.

**Cost.** Part of entry 975 is open again for a socket or another user's pipe: if the reader has stalled, and the buffer fills only
after the last log line, the crash waits for the reader. That takes two faults, while the loss took one. A send timeout was not
tried: it applies to each of thousands of writes, and is shared too. `TestKnownBugCrashTraceThatFillsASocketBlocks` shows it.

**Test.** `TestSocketKeepsItsModeAndIsReplacedOnlyWhileFull` failed before the fix. On real processes, 5 of 5 traces are now
complete, and the other writer succeeds. `TestCrashWithABlockedStandardErrorExits` passes unchanged.
