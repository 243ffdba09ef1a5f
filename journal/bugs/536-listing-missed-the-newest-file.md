# 536: A listing of a live archive missed its newest file

**Found by** a model-run test with delayed directory reads. 11 of 729 runs of `tail --archive` omitted events and exited
with 0.

**Cause.** A listing that overlaps the replacement of the newest file can miss both names.

**Fix.** A reader lists again, up to 5 times, until the files reach the end markers, and otherwise fails.

**Cost.** Further listings.

**Test.** `TestListingThatMissesTheNewestFileIsRepeated` failed in a build with the backup and archive fixes disabled. 0
of 387 reads of the case omit events.
