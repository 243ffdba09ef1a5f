# 920: A write before a primary's first commit has no deadline

Noted in 650, and shown in the simulator by a model-run test of that fix. It was not run on real processes. While no
backup of a new cluster receives prepares, the primary logs a keyed write without a deadline.

**Cause.** A replica reports no logged time until it has committed an op of rules version 2 or later.

**Open.** Reporting it from the uncommitted head removes the symptom in the test, but is unsafe: a view change can
discard those rules, and a replica of 2924e55 cannot parse a deadline.

**Test.** `TestKnownBugWriteBeforeTheFirstCommitHasNoDeadline`.
