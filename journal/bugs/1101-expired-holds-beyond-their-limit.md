# Beyond 2,097,152 expired holds, half an order sold

Found by a model-run check of recorded client histories. It is the kind of the 177 mismatches of entry 715.

Cause: At that limit a hold was forgotten when it expired. Its reservation then looked complete without it.

Fix: From rules version 3 every expired hold is remembered for its hour. Those beyond the limit count as tickets.

Cost: Holds get `state_full` instead, above about 9,900 expiring seats per second for an hour with the default limits.
Bounded memory must either forget or refuse.

Test that fails without the fix: `TestExpiredHoldsBeyondTheirLimitCountAsTickets`. `TestClusterLimitsRejectWithoutEffect`
asserted the forgetting. It still does under rules version 2, and waits for the hour under version 3.
The case, rerun on real processes, gets `hold_expired`.
