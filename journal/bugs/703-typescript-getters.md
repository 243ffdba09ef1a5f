# TypeScript dropped the value of a getter (clients 2)

- **Found by:** a model-run test of the clients.
- **Symptom:** `refundReservation` with `get show()` refunded every show, and a hold took a seat of section 0.
- **Cause:** the checks read through the prototype, but a spread copies only own properties, and an absent field is encoded as 0.
- **Fix:** `copyEventFields` reads each field of `Event` by name. The compiler checks that its list is complete.
- **Cost:** that of journal 702.
- **Test:** "may be getters in ..." in `test/calls.test.ts`; all 13 failed without the fix. The first case passes.
