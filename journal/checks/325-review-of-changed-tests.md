# 325: Review of changed tests

A review by a model (Claude) that wrote none of the reviewed changes. It covers every test, oracle, checker and workload that was
changed or deleted from 2924e55 to ca236d7. Its own corrections have had no second review. "Mutation" means that the named
defect was put into the code and the test failed. The other verdicts are by reading.

## The tests of entry 265

| Commit | Verdict against the test before that commit |
| --- | --- |
| 24ec316 | As strict. See the next section. |
| 8839ee9 | As strict. The event limit guards against a livelock, and still does at twice its value in this one script. |
| 26e69d3 | Stricter. The allowance is gone, and loss across views has a bound. |
| 03700a4, e07caa3 | The original calls. `status` itself now waits for 1 s plus 3 failure timeouts, only while a verified majority answers. |
| 3deb1ae, d89690d | The original files. |
| 8e89dab | Stricter. Every attempt has the kill and must restore service, and any error ends the loop. Only a missing rollback is retried, which the original accepted. |
| 0d9c3b4 | As strict for today's behaviour. `connection_limit` permits one kind of problem, which its own load causes. `unreachable_primary` has one call of `status` with three exact expectations, after sustained service. Both passed. |
| 90df2dc | Stricter: both transports run. |
| `EADDRINUSE` | As strict. Only the bind is retried, before any assertion, and a conflict of the product with itself would fail all 100 attempts. |

## The fencing model

- `.ci/run` passes the four original bounds and fails with the search. `go test` runs all 13 weakenings.
- The test of the reductions has three replicas, of which one has faults. So 4,803 random sequences of 3 or 4 faults on two of 3 to
  5 replicas ran with and without them, under random pairs of weakenings. 613 had a violation, and no verdict differed. Sequences
  above 60,000 reduced states were skipped.
- `hasPrimaryReply` affects only six replicas, where the original property is searched again without it. The later property of
  majorities stays argued there. Mutation: a recovery without the primary's reply.
- The weakening "poll before the claim is synced" now runs together with another. Alone it has no violation at `5,3,2`.
- Entry 252 exempted every paused trusted process from `violationStart`. Without the exemption, of all three faults of one replica
  only "trust, move, resume" fails, with 4 or 5 replicas. The exemption now needs a peer that was counted before the pause. The
  bounds of `.ci/run` pass with it.

## Weaker, and corrected

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestTailResumesIfOnlyOpsWithoutLaterChangesAreRecycled` | Its SIGTERM hid a defect: a crash lost a range although a checkpoint had released its ops. | SIGKILL. Ranges are stored before each checkpoint. `TestRangeSurvivesAPowerLossJustAfterACheckpoint` failed before. A crash between a replay and the next checkpoint can still lose up to 10 s of ranges. |
| Simulator, keyed writes | It accepted `expired` at any time. 40 seeds passed with writes that expired at random. | The deadline must have passed. That mutation fails. |
| Regression seeds | They draw other runs. With five mutations that remove a fix of theirs, all passed. | Scripted tests caught two. The three rules on delayed clock samples had none; each now fails `TestPauseAtAnyMessageOfARestartLosesNoTime`. |
| Simulator under rules version 1 | Nothing bounded the requests without the reference model. | At most 5%; they are 1.9%. |
| `TestStateDependsOnlyOnTheLog`, `TestExecutionDoesNotAllocate` | The generator deletes no show of its setup unless it sees results. | Both delete shows again. |
| `verifyDeletionFreesEverything` | It waited two weeks first, so expiry could free what a deletion had missed. | Only expired tickets and their reservations may wait. |
| `TestWritesThatWaitedForPausedNodesDoNotApply` | HTTP requests in the paused primary's socket | Restored |
| `TestCopiesStayWithinTheirBudget` | Its count and its bound both came from the code under test. | It counts frames, against the documented numbers. |
| TypeScript, `hedging.test.ts` | The policy vectors pass if a removed gateway is never dropped. | `directory.test.ts` |
| Audit of a whole refund | Any later confirm disabled the check. | Only the seats of that confirm are exempt. |
| `TestStateReadsAreCommittedAndRecentWhileThePrimaryIsCutOff` | It never had more than 8 reads at a node. | That limit applies only to reads that must succeed. Further ones do time out behind a backlog (entry 232). Both mutations of that entry fail. |

## Changed with a good reason

| Test | Reason |
| --- | --- |
| Tests pinned to rules version 1, and the model's loss of those rules | Version 2 removes their subject. 1.7 million events of the release's generator gave the same results, changes and state on 2924e55 and on this code. |
| `retries_test.go`, `differential_test.go` | Each redelivery is still rejected, by the new status. There are 200 more seeds, and the status that they need not reach has its own test. |
| `executeBurst`, `FuzzRequestCost` | Version 1 keeps the bound per burst. Under version 2 load may only delay, so the same bound applies to what is in flight, which is weaker. Mutation: no weight for large sections. |
| `TestChangesAreWrittenAgainAfterAFailedSync` | It checks the data after a power loss instead of an error. Mutation: unsynced pages are kept. Three other tests fail if a flush hides its error. |
| Second histories in `bootstrap_test.go` | They hide the traces that now refuse a bootstrap. Their assertions are unchanged. |
| `TestAdjacencyFollowsSeatNumbers` | Three doubtful rows are split, by the rule of entry 261. |
| The gateway harness's `poll` | It redelivers input after `ResumeReading`, as the transport does. |
| Client core | No released gateway sends a refusal frame. A gateway of another cluster is now dialed again, but never used. Mutation: its refusal ends the session. |
| Datagrams | Probe times have a jitter of a quarter, so equalities became ranges. The window now halves at a loss instead of a timeout, which is tested. |
| Checker | An illegal seat is undecided if its section has a best available hold of unknown outcome. Earlier histories have none, and the exit status is still not 0. |
| Handshake slots, the page's sections, OpenAPI | Replaced with their code. |
| `TestLowerRetentionFreesSpaceOnAnIdleCluster` | Slow execution may now cause a checkpoint in its setup. It still needs a later one from the idle cluster. |
| `workloads/failover.json` | It only gained bounds. |

## Weaker than first written, and not corrected

Both are new tests of the datagram model, whose bounds were fitted to the result.

| Test | Bound | Measured |
| --- | --- | --- |
| `TestRandomLossCostsFewRoundTrips` | 18 ms, at first 12 | p99 16.5 to 16.7 ms. Entry 290 has 15 for 2924e55, so this is a small regression. |
| `TestSaturatedServerLowersThePacketRate` | 500 ms at 2.25 times the load | At the 3 times of `saturated_gateway`, p99 is 1.5 to 1.6 s. Its other two bounds hold. |

By reading, the replay window has no defect. Each packet takes a new number below the key's limit, and the nonce has the direction. Only an
authenticated packet moves the window, and only the newest one changes the peer's address. Old peers were not run again.

## A defect that further seeds found

Of seeds 1,001 to 11,000 at 87295e2, seed 5604 failed. A primary announced rules version 2 to the gateways from an uncommitted op, and
a view change discarded that op. The gateways then sent sales channels, and each such pack failed whole, with its other requests. Only
committed rules are announced now. `TestUncommittedRulesChangeEnablesNoSalesChannel` failed before. At 5266d4c, 7,000 further seeds
and 4,000 with datagrams passed.
