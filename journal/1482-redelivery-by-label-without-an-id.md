# 1482: Three retries by label still got 404 `not_applied`

**Found by** a model-run test of entry [1321](1321-redelivery-by-label-is-denied.md), on real processes.

**Symptom.** After a refund and a new aisle or a capacity reduction, a confirm without an ID got `seat_not_found` instead of
`operation_id_required`. So did the retry of an extension or a block after a new aisle. After a deletion, an unlinked hold hid the
`already_applied` of a confirm in its request.

**Cause.** Only a used operation ID, or seats with the outcome of three operations, exempted an event from the checks of its labels.

**Fix.** An extension and a block count as in place too. Checking aisles only for holds would have let a refund take a seat that its
caller did not mean.

**Failed attempt.** e94030f2 also probed each chain, linked to an invalid event, and exempted one that got `operation_id_required` or
`reservation_ended`. A model-run check showed that a hold in another show revives the reservation. The unchecked hold then took
a seat across an aisle, in 28 and 38 of 100 concurrent attempts. That is worse than a 404, so the probe was removed.

**Tests.** `TestExtensionAndBlockByLabelAreRepeatedAfterANewAisle`. `TestHoldByLabelOfAnEndedReservationCrossesNoAisle` fails with the probe.

## Why it stays open

A refunded sale without an ID still gets 404. So does an unblock: accepting free seats reported success for a mistaken range. A request
gets 404 as a whole if one of its chains crosses an aisle or names a removed seat or show, and is neither exempt nor in place.
`TestKnownBugRetryByLabelIsDeniedAfterANewAisle` shows these.

Left to try: return the probe's status without submitting the chain again, or answer with the outcome `unknown` if a range fails only at
an aisle or a removed seat.
