# Client timeouts

A `RequestTimeout` of 1 s took 1.9 s: a call waited up to the timeout for one of `MaxPendingCount` slots, and its deadline was computed afterwards. The deadline is now computed first.

That alone would break an invariant. Queued calls have no timer, because deadlines ascend along the queue and the expiry of the calls in flight admits the next ones. Calls that wake from the wait take the mutex in any order, so those, and only those, get a timer of their own. The usual path allocates nothing more.

| Documented timeout | Finding |
| --- | --- |
| Go `Connect`, `Close`, the default `RequestTimeout` | Exact in simulated time |
| Go `Subscribe` | Its last poll could overrun `Timeout` by 1 s. A first fix cut the only poll short for a `Timeout` of 1 ms and hid the replica's answer, so the bound is the larger of `Timeout` and one poll. |
| TypeScript `timeoutMs`, `close` | By reading: one timer starts at the call, and a full queue fails at once instead of waiting. |

Tests: `TestRequestTimeoutIncludesTheWaitForASlot` and `TestConnectAndCloseKeepTheirTimeouts`, both under `testing/synctest`, so they assert durations without depending on the machine.
