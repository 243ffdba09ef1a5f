# 8205: `--to-op` names no history (open)

**Found by** a model-run reading of [7106](7106-expected-op-without-a-history.md), and reproduced on real processes.

**Symptom.** With a copy of the archive from before a restore, `tail --archive --to-op OP` exits with 0 at an abandoned op of that number. `restore` takes the flag in the same way.

**Cause.** That of 7106: the copy has no trace of the later history, and the number names none.

**No fix was attempted.** It is that of 7106: accept an offset, and refuse a number without `--history` or an offset to start from. That changes every documented restore to an op.

**Test.** `TestKnownBugToOpReachesAnAbandonedOp`.
