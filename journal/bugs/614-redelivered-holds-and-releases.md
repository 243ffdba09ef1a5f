# 614: A redelivered hold, release or extension applied again

A model-written review of release 2c04144 found it. Without an idempotency key, a late release freed the reservation's next
hold of that seat.

**Cause.** These events had no identity.

**Fix.** A release and an extension take an operation ID, in the protocol, both clients, HTTP and the CLI.

A hold cannot take an ID, because those bytes carry its price level. Linked to an extension that has one, it applies once
(`TestHoldInAChainWithAnOperationIDAppliesOnce`). The HTTP page promised more, and is corrected.

**Cost.** It needs rules version 3. Each such ID takes a tombstone.

**Evidence.** `TestReleaseAndExtensionWithAnOperationIDApplyOnce` failed before.
`TestKnownBugHoldUpdatesWithoutAnIDApplyAgain` shows the rest. On three replicas the original case, which has no ID, still
frees the second hold.

## Why it stays open

No fix is possible for events without an identity. In one run a buyer holds a seat, releases it, and a queue redelivers the hold
from a new session. In the other the buyer takes the seat again from a new session, which 2c04144 documents as valid. The cluster
receives the same bytes at the same times, but must refuse the first and accept the second. The same holds for a release or an
extension that follows that second hold. Refusing both would break valid programs.
