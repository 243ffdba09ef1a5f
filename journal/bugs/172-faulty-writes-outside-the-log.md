# 172: One faulty write of the metadata, a checkpoint or the archive

`TestOneFaultyWriteOutsideTheLog` extends the search of journal 142: random operations and crashes, with one lost, misdirected or corrupt write to one kind of file.
The state after each start must be exact. Only the first start after a damaged chunk or a misdirected write may differ, and after a damaged chunk it must keep the whole log or report the loss.

## Two copies were not enough

34 of 10,000 seeds failed on the metadata or the manifest, through `mirroredFile`:

1. The disk loses the write of the second copy, so only the first has the new value.
2. The next write begins with the first copy, and a power loss tears it.
3. The start finds the second copy intact, with the value before the last. It reports no damage.

For the metadata that is an older view or generation, or "never verified". For the manifest it is an older checkpoint, whose log may be recycled.
With a corrupt write in step 1, both copies were unreadable.

| Version | Failing seeds |
| --- | --- |
| Before | 34 of 10,000 |
| Check which copy is current before a write, and read the first copy back | 34 of 20,000: the second write, misdirected onto the first copy, destroys both |
| Read both back | 0 of 20,000 |

That is three small reads per write of the metadata, at a view change, and none on the path of a request.

## Archive

A lost write would have been found only by a restore, long after the log was recycled. Each file is now read back before its rename, which also protects
the file that it replaces. This was added before the search, which found nothing else there.

## Chunks

A faulty chunk write is found by the next load, and the replica then replays its log or reports the loss. The search found no silent case.
Reading every checkpoint back would double its I/O beside the log's, for data that the peers hold too, so it is not done.
