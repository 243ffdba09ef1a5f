# 1321: A redelivery that named seats by label got 404 `not_applied`

**Found by** a model-run test of the HTTP API and the commands, on real processes.

**Symptom.** After a new aisle, a capacity reduction or the deletion of the show, an applied confirm or refund with an operation ID got
`seat_not_found` or `show_not_found`. After a new aisle, so did the retry of a hold or a confirm without an ID.

**Cause.** Labels and ranges were checked against the current state before the cluster saw the event. The fix of
[651](651-keyed-retry-with-labels.md) covered only keys.

**Fix.** After such a rejection, `EncodeWrites` submits each operation ID in an event of quantity 0, which conflicts with a used ID
and applies nothing. A chain with a used ID cannot apply, so it is encoded without the range check and with removed labels, and the
cluster compares it. An aisle no longer rejects a hold, a confirm or a transfer whose seats already have its outcome.

**Cost.** One more commit for a write with a rejected label and an operation ID, and one for a range that crosses an aisle.

**Tests.** `TestRedeliveryByLabelIsRecognizedAfterItsSeatsHaveChanged`, `TestRedeliveryWithoutItsLabelsIsNeverReportedAsNotApplied`
and `TestRetryByLabelIsRepeatedAfterANewAisle` failed before. `TestRedeliveredCommandWithLabelsReportsItsOperationID` covers the commands.
The original cases pass on real processes.

## Why it stays open

Without the label the cluster cannot compare the seats, so the answer is 410 with the outcome `unknown`, and says that the ID was
used. Entry 651 has the limit of kept labels and the attempts to remove it. The commands use the binary protocol, which reads no removed
label, and exit with 4. Sending their write over HTTP in that case was not tried.
