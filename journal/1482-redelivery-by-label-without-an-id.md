# 1482: Three retries by label still got 404 `not_applied`

**Found by** a model-run test of entry [1321](1321-redelivery-by-label-is-denied.md), on real processes.

**Symptom.** After a refund and a new aisle or a capacity reduction, a confirm without an ID got `seat_not_found` instead of
`operation_id_required`. So did the retry of an extension or a block after a new aisle. After a deletion, an unlinked hold hid the
`already_applied` of a confirm in its request.

**Cause.** Only a used operation ID, or seats with the outcome of three operations, exempted an event from the checks of its labels.

**Fix.** After such a rejection, `EncodeWrites` submits the other chains, each linked to an invalid event. It exempts one that gets
`operation_id_required` or `reservation_ended`, and beside an exempt chain one that gets `show_not_found`. An extension and a block
count as in place too. Checking aisles only for holds would have let a refund take a seat that its caller did not mean.

**Cost.** A write that gets `seat_not_found` by label resolves its labels again, and takes up to three more commits.

**Remaining.** The retry of an unblock across a new aisle gets 404: accepting free seats reported success for a mistaken range.
A chain of 64 events has no room for the invalid event. A request still gets 404 as a whole if one of its chains crosses
an aisle or names a removed seat, and is neither exempt nor in place.

**Tests.** `TestEndedSaleByLabelIsRecognizedWithoutAnOperationID`, `TestExtensionAndBlockByLabelAreRepeatedAfterANewAisle` and the
deletion in `TestRedeliveryByLabelIsRecognizedAfterItsSeatsHaveChanged`.
`TestKnownBugRetryByLabelIsDeniedAfterANewAisle` shows the three remaining cases.

**Left to try.** Answer with the outcome `unknown` instead of `not_applied` if a range fails only at an aisle or a removed seat, and its
write could have applied earlier. Probe a chain of 64 events in two parts, and reject a chain in its own results instead of the whole request.
