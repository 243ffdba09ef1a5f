# TypeScript turned a received reply into a timeout (K35)

- **Found by:** a model-run check of the clients.
- **Symptom:** after the event loop was blocked beyond `timeoutMs`, an applied hold failed with `OutcomeUnknownError`.
- **Cause:** Node runs timers before it reads sockets.
- **Fix:** the timer schedules an immediate, which follows the read.
- **Cost:** a timeout comes one iteration of the event loop later.
- **Test:** "delivers a reply that arrived while the event loop was blocked beyond the timeout" in `test/calls.test.ts`. The first case passes.
