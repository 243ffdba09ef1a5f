# TypeScript returned another call's fields (clients 1)

- **Found by:** a model-run test of the clients.
- **Symptom:** three pipelined holds with one argument object all named the last section, so a confirm sold the wrong seat.
- **Cause:** the result was built from the caller's object after the reply.
- **Fix:** `copyEventFields` reads the fields once, when the call is made. The event and the result both come from the copy.
- **Cost:** one small object per call; not measured.
- **Test:** "may be reused while ... is pending" in `test/calls.test.ts`, for 13 calls, of which 6 failed without the fix. The first case passes.
