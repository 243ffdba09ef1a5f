# 7016: A confirmation that was not applied is recorded as rejected

Found by a model-run test of 7401, which caused it. It repeats the cause of 6432.

**Effect.** With `rejected_key_bytes` full, a keyed confirmation of an expired hold gets 503 `not_applied`. After a new hold, its repetition gets `reservation_ended`. Nothing is sold.

**Fix.** See [8301](8301-unapplied-rejection.md). None was attempted at first. Counting the rejection as a success would let rejections take the keys of confirmations, which 6074 had to undo. The executor could instead tell the
state machine beforehand that a rejection has no space. 7401 stays, because a sale for a voided payment is worse.

**Test.** `TestUnappliedRequestLeavesNoRecordOfItsRejection`.
