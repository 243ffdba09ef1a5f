# 719: A hundred nodes in one test process stopped answering

- **Found by:** `.ci/run`, once with the race detector and once on an overloaded machine.
- **Symptom:** up to 22 tests of `packlognode` failed together in their setup: admin listeners gave no answer for two minutes.
- **Cause:** not traced. The package grew from 11 to 26 parallel tests, each with four nodes in the same process. Their event loops probably
  starve the other goroutines.
- **Fix:** the package runs four tests at a time. No test's limit, timing or workload changed. A program that embeds that many nodes may
  still meet this.
