# A confirm of a whole reservation had no priority (clients 6)

- **Found by:** a model-run test of the clients.
- **Symptom:** in an overload `confirm_reservation` waited behind holds until its own had expired, or got `queue_full` or 503.
- **Cause:** both lists of urgent operations were older than the operations on whole reservations.
- **Fix:** both include `confirm_reservation` and `extend_reservation`. The Go list also serves the HTTP API.
- **Cost:** none.
- **Tests:** `TestWholeReservationHasTheUrgencyOfItsSeats`, and its counterpart in `test/calls.test.ts`. Both first cases pass.
