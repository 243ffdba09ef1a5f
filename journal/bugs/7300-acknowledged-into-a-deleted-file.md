# 7300: K21: a replica acknowledged into a deleted log file

**Found by:** A model-run review of the storage.

**Symptom.** For up to 500 ms after the deletion of its data directory or newest log file, a replica counted toward majorities. No restart would find those ops.

**Cause.** Only a poll compared the open file with its path.

**Fix.** Each write of the log does that after its sync, and fails for good otherwise. It takes one `statx` of the path. The link count would miss a moved
directory and a mount. The call asks for no time, because since Linux 6.13 that makes the next write update the inode. The poll stays for an idle replica.

**Test:** `TestAppendFailsOnceThePathOfTheLogFileIsLost`.

**Cost.** One system call per write of the log, on the request path.
