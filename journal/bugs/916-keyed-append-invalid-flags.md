# 916: Invalid flags of a keyed append exited with 3

Found by a model-run test of the fixes to requests and commands. A key of 256 bytes or a negative `--timeout` got the
exit code that invites a retry, and `--timeout 0s` was accepted.

**Cause.** The command left these checks to `AppendWithKey` and the node.

**Fix.** It checks both flags first.

**Cost.** None.

**Test.** `TestKeyedAppendReportsInvalidFlagsWithoutAnOutcome`. A rerun on real processes exited with 1.
