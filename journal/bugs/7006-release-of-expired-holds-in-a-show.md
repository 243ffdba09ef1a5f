# 7006: A credential with `--shows` could not run `release --expired`

Found by a model-run test of the clients.

**Cause.** The scope requires the show of an operation on a whole reservation, and the command refused `--show` beside `--expired`.

**Fix.** It accepts both, as the cluster always has.

**Test.** `TestReleaseOfExpiredHoldsTakesAShow`.
