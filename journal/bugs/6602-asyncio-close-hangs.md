# H4: `AsyncClient.close` left a subscription hanging

**Found by** a model-run test of the HTTP clients.

**Symptom.** A task that was reading a response never ended after `close`.

**Cause.** aiohttp drops the payload and the read timer without waking the reader.

**Fix.** Each wait for the network runs in an `asyncio.timeout`, which `close` lets expire before it closes the session.

**Test.** `test_close_ends_the_running_calls_of_the_asyncio_client`.

**Cost.** One timeout object per attempt.
