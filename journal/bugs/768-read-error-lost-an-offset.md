# 768: A read error was reported as a lost offset

Found by a model-run test of disk faults. A transient `EIO` of the log gave 410, because the error was joined with the
archive's `ErrNotRetained`. Checkpoints and the recording had the same mistake.

`isReadFailure` now separates unknown from absent for all sources, and a failed read gives 503.

`TestUnreadableLogLosesNoOffset` and `TestUnreadableRecordingLosesNoOffset` failed before the fix. In the original case
`tail` exits with 1, and later reads all events.
