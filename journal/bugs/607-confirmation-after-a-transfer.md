# 607: A redelivered confirmation said to void the payment

A model-written review of release 2c04144 found it. After a transfer, a confirmation without an operation ID got `not_owner`,
or `reservation_not_found` for a whole order.

**Cause.** The tombstones were read only if the reservation still had the seats.

**Fix.** A rejected confirmation gets `operation_id_required` if each of its seats is sold as it asks or was lost, or if the
same whole confirmation has applied. `repeated` would be wrong, because a tombstone of seats has no user data.

**Cost.** It needs rules version 3.

**Evidence.** `TestRedeliveredConfirmationOfLostSeatsVoidsNoPayment` and
`TestRedeliveredConfirmationOfATransferredOrderVoidsNoPayment` failed before. On three replicas the case with named seats now
gets `operation_id_required`.
