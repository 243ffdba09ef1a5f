# 801: A named blank field prevented a revert

**Found.** A model-run test of the library: the old build refused the new build's checkpoints before the new rules had
started.

**Cause.** A named field could never become blank bytes.

**Fix.** It can if all its bytes are blank in this build, and every blank field of the loaded array is zero. Only that
case scans the array.

**Test.** `TestCheckLayoutsAcceptsABlankFieldOnlyForZeros`. The rerun passes.
