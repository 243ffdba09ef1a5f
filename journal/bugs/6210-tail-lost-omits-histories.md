# 6210: `tail --lost` omitted a sibling or an earlier ancestor (M3, D4)

**Found by** model-run tests with two promotions. The command exited with 0 and listed none, or 3, of the lost sales, and `status` then advised emptying their only copies.

**Cause.** It read only the latest ancestor that a replica had. Any other replica counted as neither silent nor lost.

**Fix.** It groups the replicas by history, and lists each from its common op with the present one, without what an earlier list has. A history without a recorded relation fails the command,
as does a silent replica while some ancestor has no answering majority.

**Test.** `TestSurveyHasEachHistoryThatAReplicaHas`. **Cost.** After two forks, a replica that is down makes the command exit with 1 after its list.
