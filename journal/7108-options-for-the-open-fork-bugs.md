# 7108: Options for K11, K12, K7 and K6 (open)

No fix was attempted. These notes are from reading.

**K11, an offset in an inherited op is refused.** The founders cannot tell an op that a consumer has read from one that a lost view has replaced,
and an offset has no view. So accepting it may skip changes, and refusing it repeats some. A fix must change an input: an offset that names its
view, or a feed that serves an op only once a majority has synced its commit. A running subscription could instead compare the timestamps of its
last changes with the fork's. Under `--no-old-disk` the head could be the common op, which helps no default.

**K12, an uncommitted op keeps a replica from following.** It cannot know that no old disk has acknowledged that op, so its log may be the only
copy. It could follow after it has saved that log where `tail --lost` reads it.

**K7, nine missed forks.** The record has 8, and bounds no older head. The catalog has 256, which a peer would have to send.

**K6, the first ID of a restored disk.** A disk in view 0 whose head is the restored one has promised nothing, and could join as if it had no ID.
