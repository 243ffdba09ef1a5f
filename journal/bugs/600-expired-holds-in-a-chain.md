# 600: A chain forgot expired holds, and half an order sold

Model-run tests of the ticket rules and of recorded requests found it. After one show of an order was deleted, a chain of a
release and a hold changed the other seats. `confirm_reservation` then sold 2 of 4.

**Cause.** An expired ticket beyond its hour stays only while its reservation holds a seat, and that was evaluated between
the events of a chain.

**Fix.** A chain refreshes its reservations before it starts, and forgets nothing until it ends (`ruleAtomicChains`). This
also covers a hold that expired over an hour ago.

**Cost.** It needs rules version 3. Each linked event costs one more lookup of its reservation.

**Evidence.** `TestChainKeepsExpiredHoldsBeyondTheRetentionTime` failed before. `TestRulesVersion2EqualsTheRelease` pins the
results, changes and state of 2c04144 for this and the following entries. On three replicas, both cases now get
`hold_expired`.
