# 550: `restore` refused a backup after a limit was added

**Found by** a model-run test of the library.

**Cause.** It compared the keys that were present.

**Fix.** It compares the effective values.

**Cost.** None.

**Test.** `TestRestoreAcceptsAnAddedLimitWithItsDefault` failed in a build with the backup and archive fixes disabled.
The case passes on real processes.
