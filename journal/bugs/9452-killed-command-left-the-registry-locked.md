# 9452: A killed command left the registry locked

**Found by** a model-run test of membership changes on real processes.

**Symptom.** A killed `member add` left `registry.toml.lock`. Its repetition failed until the operator deleted that file.

**Cause.** The existence of the file was the whole lock.

**Fix.** The file remains the lock, so that commands of 0.5 and 0.6 exclude each other. Its owner also holds `flock` on it, and then writes its host name into it.
A command of that host takes over a file with that content whose `flock` is free.

**Test.** `TestLockOfAKilledCommandIsTakenOver`, `TestLockOfAnEarlierVersionOrAnotherHostIsNotTakenOver`, `TestRemovedLockFileIsNotStale`.

**Cost.** None. The operator still deletes the file of a command of 0.5, of another host, or of one that was killed between the creation and the write, as the error says.
