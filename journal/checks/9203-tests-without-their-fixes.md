# 9203: The tests of seven entries, run without their fixes

A model-run review found that nobody had seen them fail. A model then disabled each repair by itself, mostly by changing one condition, and ran its tests.

| Entry | Disabled | Result |
| --- | --- | --- |
| 8300 | The record, the linked lookup, the order, the name and the channel in the key, the second probe, `invalid_timeout` | Each named test fails. The two models were not run. |
| 8401 | The copy before rules version 5 | Fails |
| 8401 | The copy of the newest segment | Passed. `TestUncomparedLogKeepsTheSizeOfItsNewestSegment` is new, and fails. |
| 8500 | The successor check in Go, TypeScript, Python and Java, the node's refusal, the pin of `AppendWithKey` together with that refusal, the exception for TLS, the two removed rules | Each named test fails |
| 8505 | The idle refresh, the learned list in Go, and the later repairs of imports, subscriptions and the order of addresses | Each fails |
| 8603 | The question to the peers, the silent peer, the stale upload, the hole | Each fails |
| 8608 | The refusal, and its extension to an `archive_directory` | Both fail |
| 8609 | The earlier start, and the store's checkpoints as a base | Both fail |
| 8609 | The replica's checkpoints as a base | Passed. `TestStoreWithoutTheCheckpointOfAPruneGetsTheOpsSinceALocalCheckpoint` is new, and fails. |
