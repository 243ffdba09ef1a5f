# 6326: K17, K23: three limits stay open

**Found by:** A model-run review of the archive. No fix was attempted.

- S3 is not scrubbed, because each read is charged: `TestKnownBugScrubOmitsAnS3Store`.
- The log recycles the ops of an object that was deleted since the last listing: `TestKnownBugLogRecyclesTheOpsOfAnObjectDeletedSinceTheLastListing`. A listing
  before each recycling would shorten that time, but the deletion may also follow the recycling. Only a second store covers both.
- Adjacent lost log files are refilled as one segment, which holds 1 GiB: `TestKnownBugLogRefillsAtMostOneGibibyteOfAdjacentLostFiles`. Several segments would
  need the sequences of the lost files, which no file records.
