# 1740: A read omitted events after every replica had lost a log file

**Found by** a model-run test of the core. Each replica of an event log without an archive lost another old `log-*` file in turn.
`tail` omitted a fifth of the events and exited with 0, and `status` advised erasing the only disk with the first events.

**Cause.** `first-op-confirmed` (entry 1620) outlived the loss. `status` took the longest log for a complete one.

**Fix.** A start that finds a new loss removes that file, and records the loss as `ops-lost-up-to-OP`, so that a later file of the operator
stays. `status` advises no erasure while the first op of each longest log is unconfirmed.

**Cost.** Reads from `oldest` fail until a file is back, or the operator gives the events up.

**Open.**

- A replica does not fetch the lost ops (`TestKnownBugLostLogFileIsNotFetchedFromAPeer`). That needs reads and writes before a gap in the log,
  and was not attempted.
- If a disk is erased against that advice, the new replica can confirm the late first op, and `tail` again exits with 0. That showed in 1 of 2 runs.
  Likely cause: an append replaces the empty segment of `Reset`, after which the log counts as recycled.

**Tests.** `TestReadFromOldestFailsUntilALostLogFileIsBack`, `TestEventsOfLostLogFilesStayGivenUpAfterARestart` and
`TestStatusAdvisesNoErasureIfEveryLogIsIncomplete`.

The second open case has no test. Two unit tests with a `Reset` and a restart did not show it, so its cause is unconfirmed.
