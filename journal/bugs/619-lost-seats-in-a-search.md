# 619: Best available got a false `reservation_ended`

Model-run tests of the ticket rules and of recorded requests found it. The reservation had refunded seats on both sides of
index 64, and 132 others were free.

**Cause.** The second search excluded lost seats only in the slot groups of the first result.

**Fix.** It excludes all of them, on a copy of the bitmap.

**Cost.** It needs rules version 3. That search has no hints and probes one tombstone per 64 seats, which is metered.

**Evidence.** `TestBestAvailableAvoidsLostSeatsInEachSlotGroup` failed before. On three replicas, both cases now get `ok`.
