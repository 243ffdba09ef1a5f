# 8301: A confirmation that was not applied was recorded as rejected

Found by a model-run test of 7401; [7016](7016-unapplied-confirmation-is-recorded.md) has the report.

**Effect.** With `rejected_key_bytes` full, a keyed confirmation got 503 `not_applied`, and after a new hold its repetition got `reservation_ended`.

**Cause.** The table of keys learns only after the execution that a request has no success and no space, and assumes that it then had no effect.

**Fix.** The machine keeps the previous value of each record that a rejection of the current request writes. The executor has them restored when it answers `unrecorded`.
Telling the machine beforehand would not do: a request that also has a success is applied, so its rejections need their records.

**Test.** `TestUnappliedRequestLeavesNoRecordOfItsRejection`, for a confirmation and for the release of [8302](8302-early-release.md).

**Cost.** A reverted record keeps its space for the hour, and one that existed before lasts an hour from that request.
