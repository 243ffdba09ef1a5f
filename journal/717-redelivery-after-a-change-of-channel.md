# 717: A redelivery is denied after another channel reuses the reservation ID (open)

- **Found by:** the model-run promise check of entry 715. 2c04144 has it too.
- **Symptom:** an applied refund is redelivered, and gets `channel_mismatch` instead of `already_applied`. Nothing applies twice.
- **Cause:** `namesOtherChannel` is checked before the operation ID.
- **Fix:** none was tried, for lack of time.
- **Test:** `TestKnownBugRedeliveryIsDeniedAfterAnotherChannelReusesTheReservationID`.
