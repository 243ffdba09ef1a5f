# 717: A redelivery was denied after another channel reused the reservation ID

- **Found by:** the model-run promise check of entry 715. 2c04144 has it too.
- **Symptom:** an applied refund was redelivered, and got `channel_mismatch` instead of `already_applied`. The work on the fix found the
  converse: the second channel's own `confirm_reservation`, with the first one's IDs, got `already_applied` and sold nothing.
- **Cause:** the channel was checked before the operation ID, as was the work budget, and a tombstone had no channel.
- **Fix:** an unlinked event is checked like a chain, before any other state. A tombstone records the channel of its reservation, and
  matches only that channel and administrators. One of 2c04144 has no channel, and matches all.
- **Cost:** it needs rules version 3. A credential that has moved to another channel gets a conflict for its earlier operations. Whoever
  knows both IDs and the arguments of another channel's operation of 2c04144 can learn that it applied.
- **Test:** `TestRedeliveryIsRecognizedAfterAnotherChannelReusesTheReservationID` and `TestOperationOfAnotherChannelIsNoRedelivery` failed
  before. The original case passes on real processes.
