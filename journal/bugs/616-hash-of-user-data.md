# 616: `repeated` rested on a 32-bit hash

A model-written review of release 2c04144 found it. After a confirmation, a hold with other user data and the same hash got
`repeated`.

**Cause.** A ticket has only 32 bits for the user data that its confirmation replaces.

**Fix.** Data that is not replaced is compared exactly. Other data is compared by 96 bits of SHA-256. A ticket sold before
the upgrade keeps its hash, because its data is gone.

A new array for the further 64 bits reserved 2 GiB, and failed `TestReplicaRunsInTheAddressSpaceOfTheEarlierRelease`. They
are now in the table of pool expiry times, where each sold ticket leaves an entry unused.

**Cost.** It needs rules version 3. Where a confirmation replaces data that is not zero, each ticket costs one SHA-256, one
insertion and 32 bytes.

**Evidence.** `TestHoldWithCollidingUserDataIsNoRetry` failed before. On three replicas the colliding data no longer gets
`repeated`.
