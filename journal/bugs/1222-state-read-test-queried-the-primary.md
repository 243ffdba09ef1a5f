# 1222: A test of state reads could query only the primary

- **Found by:** one timeout of `TestPreparesExecuteBetweenSlowStateReads` ([1080](1080-unstable-tests-on-two-busy-cores.md)), and a model's reading.
- **Cause:** in the test. Its `AnswerQuery` discarded the errors of `ReadState`, so the primary answered instead of refusing. A node first
  queries the replica of its own index, and then the one that answered last. The test used the node that started first, which is rarely the
  primary. The first failure logged no queries, so this cause is inferred for it.
- **Fix:** the query returns the errors if no read has started. The assertion and the timeout are unchanged.
- **Test:** it now queries through all four nodes. Without the fix it timed out. With it, it passed 18 of 18 runs on 2 cores beside 4 busy loops.
