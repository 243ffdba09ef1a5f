# 614: A redelivered hold, release or extension applied again

A model-written review of release 2c04144 found it. Without an idempotency key, a late release freed the reservation's next
hold of that seat.

**Cause.** These events had no identity.

**Fix.** A release and an extension take an operation ID, in the protocol, both clients, HTTP and the CLI.

The rest is open. After a hold and its release, a redelivery of either has the same bytes, and meets the same state, as a
buyer who takes the seat again or drops it again, which 2c04144 documents as valid. No rule can accept one and refuse the
other. Refusing both would break those programs, and would add tombstones at the rate of holds. A hold cannot take an ID,
because those bytes carry its price level. The HTTP page promised more, and is corrected.

**Cost.** It needs rules version 3. Each such ID takes a tombstone.

**Evidence.** `TestReleaseAndExtensionWithAnOperationIDApplyOnce` failed before.
`TestKnownBugHoldUpdatesWithoutAnIDApplyAgain` shows the rest. On three replicas the original case, which has no ID, still
frees the second hold.
