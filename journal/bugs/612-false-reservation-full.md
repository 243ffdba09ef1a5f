# 612: Holding an expired order line again got `reservation_full`

A model-run test of the ticket rules found it. Four lines of 60 seats had expired, and their seats were resold.

**Cause.** `checkReservation` discounted the replaced seats, but not the replaced line.

**Fix.** It discounts both.

**Cost.** It needs rules version 3.

**Evidence.** `TestReplacedOrderLineDoesNotFillTheReservation` failed before. On three replicas the case now gets `ok`.
