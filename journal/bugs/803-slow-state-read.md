# 803: A state read of over 500 ms always failed

**Found.** A model-run test of the library, with a read of 700 ms on a healthy cluster.

**Cause.** The timeout for the commit began before the read, and was tested before the success.

**Fix.** It begins when the read ends, and a committed read succeeds.

**Test.** `TestSlowStateReadSucceeds`. The rerun passes.
