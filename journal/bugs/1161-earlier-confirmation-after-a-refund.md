# 1161: A whole confirmation of 2924e55 applied again after a refund

- **Found by:** the model-run test of entry 1163, on real processes.
- **Symptom:** a reservation was confirmed under 2924e55. After the upgrade it refunded its seat and held another one. The redelivered
  `packlog confirm` sold that seat. Without the refund it got `operation_id_required`.
- **Cause:** the sold ticket was the only record of the confirmation (entry 628).
- **Fix:** when a refund, a transfer or the deletion of its show removes such a ticket, its reservation gets a marker. A whole
  confirmation then needs an operation ID, unless it names a show in which the reservation has lost no seat. Refunds are not affected.
- **Cost:** it needs rules version 3, and 64 bytes for ever per such reservation.
- **Test:** `TestWholeConfirmationOfRulesVersion1OutlastsItsTickets` and `TestWholeConfirmationOfRulesVersion1DoesNotApplyAgainInItsShow`
  failed before. The original case passes on real processes.

## Why it stays open

If 2c04144 removed the ticket, there is no marker (`TestKnownBugConfirmationOfRulesVersion1AppliesAgainAfterARefundOfRulesVersion2`).
A seat that was sold under 2924e55, and one that was sold by name under 2c04144, leave equal checkpoints once 2c04144 has refunded them
(`TestRunsOfUnrecognizedRedeliveriesHaveEqualStates`). A whole confirmation is a redelivery in the first run, and new in the second.
