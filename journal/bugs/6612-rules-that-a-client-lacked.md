# Rules that only some HTTP clients had

**Found by** a comparison of the four languages' clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A read of Go's `HTTPClient` or TypeScript's `HttpClient` failed during a view change, or once behind a load balancer. | They tried each address once. | They repeat a round in which a node answered `unavailable`, within the timeout. | `TestHTTPClientRepeatsAReadAfterAnOutage`, `http-outage.test.ts` |
| An abandoned attempt of `AppendWithKey` could apply after the next call, as in 6600. | Nothing used its key. | The next call with the same addresses and credential first repeats it, and is refused if that fails. | Undone in [6064](6064-repetition-of-keyed-appends.md). |

A fence was not used for the event log, because a zero result is valid there.

**Cost.** Without a primary, these reads fail after their timeout instead of at once. An append with an unknown outcome is now
applied by the next call, if that comes within 2 minutes.
