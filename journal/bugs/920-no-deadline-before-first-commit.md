# 920: A write before a primary's first commit had no deadline

Noted in 650, and shown in the simulator by a model-run test of that fix. It was not run on real processes. While no
backup of a new cluster received prepares, the primary logged a keyed write without a deadline.

**Cause.** A replica reports no logged time until it has committed an op of rules version 2 or later, but a primary
offered its route before that.

**Fix.** No replica offers a route while its log has or is about to get those rules, and it has not committed them. The
gateway keeps its packs, and gives them a deadline with the first logged time.

**Failed attempt.** Reporting the time from the uncommitted head removes the symptom, but is unsafe: a view change can
discard those rules, and a replica of 2924e55 cannot parse a deadline.

**Cost.** Requests wait for one commit after a bootstrap, and at the end of an upgrade from 2924e55 or earlier, where
the gateways also resend their packs.

**Test.** `TestWriteBeforeTheFirstCommitHasADeadline` failed before.
