# 620: An expired hold blocked its order after `set_capacity`

Model-run tests of the ticket rules and of recorded requests found it. Its confirmation and its release got `seat_not_found`.

**Cause.** The capacity was checked before the reservation's tickets.

**Fix.** Seats beyond the capacity are valid if the reservation has an expired hold for each, except in a hold.

**Cost.** It needs rules version 3.

**Evidence.** `TestExpiredHoldBeyondTheCapacityCanBeReleased` failed before. On three replicas, both cases now get
`hold_expired`, and the rest sells after the release.
