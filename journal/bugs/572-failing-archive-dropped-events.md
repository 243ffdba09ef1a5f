# 572: A failing archive made the log drop events

Found by a model-run check of the documented caveats. After a full archive volume, `tail` gave 72,384 of 9,200,000 events. A
restart erased the report of the gap.

**Cause.** Near the limit of the disk every application recycled unarchived ops, and the gap was only in memory.

**Fix.** An event log keeps those ops and refuses appends ([entry 571](571-event-log-deleted-unarchived-events.md)). Ticket sales
continue, and the gap is stored in the file `archive-gap` before the segments are erased.

**Cost.** A long failure of the archive stops the appends of an event log. The operator deletes the file to clear the report.

**Test.** `TestFailingArchiveFillsALogThatKeepsUnarchivedOps` and `TestArchiveGapIsReportedUntilItsFileIsDeleted` fail without the
fix. On real processes, appends stopped at 7,121,216 events, and all of them were readable.
