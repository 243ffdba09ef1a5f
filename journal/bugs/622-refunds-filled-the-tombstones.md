# 622: The refunds of one show stopped the others

A model-run test of the ticket rules found it. With 8,192 seats in four shows, selling and refunding one of them gave the
others `state_full`, for a confirmation too.

**Cause.** The quota admits a hold, whose confirmation and refund later add up to four tombstones.

**Fix.** Those may exceed the table's limit, up to its ceiling, and each show keeps its equal part meanwhile. Reserving four
per ticket would stop a show of that size long before it sells out.

**Cost.** It needs rules version 3. The table can exceed its limit by a few entries per ticket. Raised to its ceiling, it has
no such room.

**Evidence.** `TestRefundOfAWholeShowStopsNoOtherShow` failed before. On three replicas both events now get `ok`.
