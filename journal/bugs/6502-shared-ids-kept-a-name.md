# 6502: Credentials with one ID acted under one name (C8, U3)

**Found by** model-run tests of credentials and of the upgrade. After the documented repair of a shared ID, one kiosk read and released
the other's reservations. The feed also gave the holds of one credential of 0.4 to another with the same first 32 bits of the hash.

**Cause.** A gateway remembered only that an ID had been named. Unsigned credentials were exempt from the refusal of shared IDs.

**Fix.** The gateway remembers the committed name, and logs another one. Unsigned credentials with one ID each get an ID that is derived
from their name, equally on every node; `registry.toml` still has them.

**Tests.** `TestActorIsNamedAgainWhenItsIDGetsAnotherName`, `TestUnsignedCredentialsWithOneHashPrefixGetDifferentIDs`.

**Cost.** One comparison of names per batch.
