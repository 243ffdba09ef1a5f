# 774: `tail --consumer` reported unwritten changes as processed

Found by a model-run test of the commands. With a full output disk, `status` showed the consumer past 56 changes that it
had not written. The next `Receive` ran during the write.

With a name, `tail` now waits for the write first. Cost: it no longer formats and writes at the same time; not measured.

`TestUnwrittenChangesAreNotReportedAsProcessed` failed before the fix. The original case counts none as processed.
