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

## The outcome of the remaining rejections

A refunded sale without an ID, an unblock, and a request with a further unlinked write still got 404 `not_applied`. A released hold and an
unblock leave no record, so nothing distinguishes their retry from a mistaken range, and accepting free seats reported success for one.

**Fix.** The write is still rejected, but `seat_not_found` and `show_not_found` from the check of its labels have the outcome `unknown`
unless there is proof: an unused key, an unused operation ID in each chain, or a range into another row, since labels never change. The
commands exit with 2 as before, which claims no outcome.

**Cost.** A first attempt without a key or an ID also gets `unknown` if it crosses an aisle, passes the last labeled seat, or names a show
that never existed. The status code and `error` are unchanged, and no request is added.

**Tests.** `TestRetryByLabelIsNeverReportedAsNotApplied`, the former expected failure, now also has a refunded hold, a released hold and a
deleted show. `TestRejectionByLabelIsNotAppliedOnlyWithProof` has each proof. Both fail without the fix.
