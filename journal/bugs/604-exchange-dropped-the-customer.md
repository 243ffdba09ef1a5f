# 604: An exchange of all seats dropped the customer

Model-run tests of the ticket rules and of recorded requests found it. The hold of such an exchange could omit the customer,
who then exceeded the customer limit.

**Cause.** The refund removed the reservation with its last ticket, and the hold created another one.

**Fix.** An emptied reservation stays until its chain ends.

**Cost.** It needs rules version 3. A chain can no longer change the customer of a reservation.

**Evidence.** `TestExchangeOfAllSeatsKeepsTheCustomer` failed before, and `TestEmptiedReservationsFitAFullTable` covers the
table's size. On three replicas, both cases now get `customer_mismatch`.
