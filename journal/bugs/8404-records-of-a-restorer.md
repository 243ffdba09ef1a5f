# 8404: A consumer got no record of FinishRestore

Found by a model-run test of the library, on real processes.

**Effect.** With `KeepsDataInLog`, a `ChangeRecorder` and a `Restorer`, a consumer resumed through a restore, and missed the records of that op without an error.

**Cause.** The op of a restore is in no log, so the clients and the feed skip it. The state machine could still record in it.

**Fix.** `restore` records during that op, and fails before it writes anything if there is a record. A restore that gives up the earlier events is exempt, since no consumer resumes through it.

| Option | Verdict |
| --- | --- |
| Deliver the records | Released clients skip the op, and its replay needs the earlier history's archive. Not built. |
| Refuse the three interfaces together at the start | It would also stop each restorer that records nothing. Not built. |

**Test.** `TestRestoreRefusesRecordsThatTheFeedWouldOmit`.

**Cost.** Such a program restores only with a build that defers its changes to the next prepare.
