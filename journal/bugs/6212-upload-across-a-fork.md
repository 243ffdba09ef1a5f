# 6212: An upload across a fork used the old history's ID (A10)

**Found by** a model-run test in which S3 stalled during `recover --trust-disk`. `tail --archive` then reported two ops as missing for good.

**Cause.** A pass read the ID once, and uploaded up to the present commit. **Fix.** It compares the ID after it has read an object's ops.
For existing archives, a parent's files count as far as their checksums are the successor's, and a reader of the parent stops at the op that logs its end.

**Tests.** `TestPassUploadsNoOpOfALaterHistory`, `TestForksAreAtTheirLoggedOps`. **Cost.** None.
