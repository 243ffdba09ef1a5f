# 602: A new order line erased an expired one

A model-run test of the ticket rules found it. Best available gave line 1 the seats of the expired line 0, and
`confirm_reservation` sold 2 of 4.

**Cause.** A hold replaces the expired tickets of its seats, although here the cluster chose the seats.

**Fix.** The search avoids the seats of expired holds outside its line, named holds included. If nothing else fits, the
status is `reservation_conflict`.

**Cost.** It needs rules version 3.

**Evidence.** `TestOrderLineReplacesNoOtherExpiredHold` failed before. On three replicas the case now gets `hold_expired`.
