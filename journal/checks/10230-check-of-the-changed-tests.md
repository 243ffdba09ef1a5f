# 10230: Check of the tests that changed since 0.6

The verdicts are model-labelled. A model that had written none of the code read the changes since ad0ee9df of existing tests, checkers, models and workloads.
It compared the tests that moved into `internal/archive` function by function, and did not audit new tests or the load generator's sending code.

## Less strict, and restored

| Change | Finding | Correction |
| --- | --- | --- |
| The search for a linearization ignored each expiry that a whole reservation reported ([10021](../10021-calls-with-timeouts.md)). | It accepted a confirmation or a release that missed its reservation, in every workload. The streaming check still found that, but skipped the validation of those results. | Only the confirmation of a reservation with a second or a repeated hold is excused. The test of this fails with the wider rule. |
| After any repeated event, the feed could list the seats of every whole reservation in any order. | One retry relaxed the rest of the run. | Only a reservation whose own hold was repeated is excused. |
| Four tests of open bugs were deleted with the code for programs of 0.5: two on a replacement of the authority, the sink's sibling fork, and the changes of rules version 3. | They run only this build, on old data, and still show their bugs. | They are known issues again. |
| The test of a rebuilt base logs a confirmation, as real replicas do from rules version 4 on. | With the earlier fixture, changes are still lost ([10121](../10121-rebuilt-base.md)). | `TestKnownBugUnconfirmedBaseIsNotRebuiltFromTheLog` has that fixture. |
| The simulated rolling upgrade starts at rules version 5. | No seed continued a log of 0.4 or 0.5 any more. | 14 further seeds of `TestLogOfAnOlderReleaseContinuesUnderFaults` do, and pass. |

## Less strict, for a reason

| Change | Reason |
| --- | --- |
| The two narrowed rules above | The history has neither the time nor the order of an attempt without a result. |
| The tours bound `stall_ms` instead of `view_change_count`. `tour` omits its first 2 s, and the floods count only the fans. | A planned transfer is no fault. `on_sale` still allows no view change. |
| `striped_feed` accepts an overloaded gateway until its writers stop. | They are a flood. On 3 CPUs the scenario of ad0ee9df fails in the same way. |
| The conformance test repeats a case after an answer that took 390 ms instead of 500. | The node now ends an attempt after 394 ms. |
| The rolling upgrade, its clients and the registry's changes run against 0.6 alone. Three rolls from 0.4 and 0.5 became stopped upgrades, and the refusal is tested with those two instead of 0.2 and 0.3. | [10140](../10140-minimum-versions.md). The data of each release is still upgraded on real processes. |
| Before the new rules begin, the promise check sends no operation ID with a transfer or in a chain with a confirmation. | Its model has only rules version 6. It now sends holds and redeliveries there, which it did not. |
| The new `evaluation` scenario waits for 100 evaluated requests and 20 pauses, instead of 2,000 requests (0fb8f465). | A replica may prefer serial execution after one trial. The checks of the results are unchanged, but a run may cover less parallel execution. |
| `Apply` and `ApplyAll` still return `already_applied` as an error, and that has no known issue. | They are deprecated. A change would be silent for their callers. |

## As strict

| Change | Evidence |
| --- | --- |
| The simulated `recover` passes `KnownIDs` ([10142](../bugs/10142-simulated-operator-forgot-its-forks.md)). | The real command stores each fork as pending before it requests it, adds the pending and the finished ones to `KnownIDs` before each request, and keeps them after a success. The simulated one knows no more, up to the record's limit of 64. The oracle gained a check. |
| The two tests that f7924a0f and 606b69f5 had weakened | The healthy cluster lists the damaged customer in 1 of 1 runs, and a replica serves a lost change in 5 of 5. The few holds and the longer timeout only exclude schedules in which the bug stays hidden. |
| `--from oldest` and `StartOldest` | That was the default. |
| The promise check's marker pools, voids and second payments, and the void that makes a chain's rejection final | They follow rules version 6, and the reference model has the same rules. |
| Shows that allow anonymous holds, imports with `Overwrites`, and `--channel 0` | They select the earlier behavior, and the new defaults have their own tests. The differential test keeps its 700 seeds. |
| The gateway's test clients send their true lowest unanswered sequence, and the tests of shares refill their windows. | A gateway now drops what a client has abandoned. The bounds of the shares are unchanged. |
| A confirmation overtakes only holds of other reservations, and releases are urgent. | Intended, and `TestUrgentCallPassesOnlyUnrelatedConcurrentCalls` has the other case. |
| The tests of deferred deadlines, the reply watchdog and the call queue | That code is gone or has moved. The tests of the HTTP loops and of `clientcore.Queue` cover the behavior. |
| The other deleted tests | Their bugs are fixed by default, or they needed a running program of 0.5 or earlier. |
