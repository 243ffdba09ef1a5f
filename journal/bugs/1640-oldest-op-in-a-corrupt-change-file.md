# 1640: A replica offered an oldest op in a corrupt change file

**Found by** a model-run test, as a lead. A replica with a corrupt `changes-*` file kept reporting an `oldest_op` that it could not serve. If no
other replica began as early, each subscription from the oldest change failed until that file was recycled.

**Cause.** `findOldestOp` derived the recorded range from the file names alone, and a failed read left no record.

**Fix.** A read that finds recorded ops corrupt or missing makes them a gap, unless the error may pass. `oldest_op` follows that gap if no other
source has its ops, and `earlier_ranges` has the ops before it. A subscription then crosses it on another replica, like any gap of the recording.

**Cost.** The gap is known only from the first read that meets it, also after a restart. That stream fails as before, and never skips a change.

**Test.** `TestOldestOpFollowsTheDamageThatAReadHasFound` failed before. `TestDamageThatAReplayCoversKeepsTheOldestOp` shows the other case.
