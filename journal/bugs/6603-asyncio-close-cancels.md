# H5: `AsyncClient.close` cancelled its callers

**Found by** a model-run test of the HTTP clients.

**Symptom.** A call that was resolving a host name got `CancelledError`.

**Cause.** aiohttp cancels its lookups when the connector closes.

**Fix.** That of 6602: the call has ended by then.

**Test.** `test_close_does_not_cancel_a_caller_that_resolves_a_host`.

**Cost.** None.
