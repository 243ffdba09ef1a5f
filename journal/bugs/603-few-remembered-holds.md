# 603: A small cluster forgot expired holds at once

A model-run test of the ticket rules found it. With `max_seat_count` 4,096, even after a raise, the 4,097th expired hold was
forgotten, and half an order sold.

**Cause.** The limit of remembered holds was the configured seat count, not the documented 2,097,152.

**Fix.** The limit is 2,097,152. The tickets use the address space that is reserved for raised limits, so the layout stays.
Only with `tickets` raised almost to its ceiling do they count against that limit.

**Cost.** It needs rules version 3. A small cluster can use about 250 MB more for them, by the documented record sizes.

**Evidence.** `TestSmallSeatLimitDoesNotBoundTheExpiredHolds` failed before. On three replicas the case now gets
`hold_expired` twice.
