# 142: What 450,000 more seeds found

100,000 seeds had passed at 3fb26de. Seeds 3,000,000 to 3,149,999 and 3,200,000 to 3,499,999 had six failures there.
(One of the twelve ranges was last read before its end.)

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3226279 | A replica with an intact disk lost two acknowledged ops, and reported no damage | See below | `correctStaleStarts` |
| 3051253 | No hand-over from a primary that the gateway cannot reach | The simulator's links duplicate frames, so the replica had confirmed more packs than were sent, and the surplus hid the lost ones. TCP cannot do that. | The gateway discards a surplus. |
| 3042084, 3203124, 3215458, 3456223 | "Verified without op N" | The oracle's. Its record of a log has no entries below an installed checkpoint, and it kept that record for a disk with an older one. | The record is rebuilt. |

An independent review read each of those four ops from the replica's storage. With a recovery that skips its catch-up, the old and the new
oracle fail the same 1,054 of 3,000 seeds.

## A segment sequence that was assigned twice

1. A full disk cut short the first write of a segment with sequence 4.
2. The file started again with sequence 5. The disk misdirected that one write, and stored the following ones.
3. The next start believed the first record, and gave sequence 5 to a new file. The replica recovered from its peers, and acknowledged more ops.
4. Recycling erased the old file's first record. At the start after that, its other records were a segment 5 too, and voided the real one.

The watermark caught the loss, and no client saw it. But the disk had lost data long after its fault was repaired, which the rule for old disks does not allow for.

My first fix reread only the newest segment. The same seed then reported damage one start later, when that segment was no longer the newest.
A start now rereads every segment that no other names as its predecessor, which is normally just the newest.

## The rest of that class

The review wrote `TestOneFaultyLogWrite`: random log operations with full disks, crashes and one lost, misdirected or corrupt write.
It finds that bug about once in 5,000 seeds, and found two more. Both let `Read` return replaced ops below the checkpoint:

- A lost segment's truncation was recorded only in its successor, which a later start erased.
- A retired segment whose erasure was lost rejoined the log without the segment that had voided its suffix.

After those fixes it passes 150,000 seeds. It has no archive, and no faults in checkpoint or metadata writes. The simulator had found neither
in 240,000 further seeds, nor in 150,000 of a temporary build with little but storage faults. For storage, a test of that layer alone is the better search.

## A subscription that never ended

One run of `.ci/run` failed in `test/operations`, and its output was lost. Of about 30 repeats, eight at once, three hung and one failed
in the same place: a replica had installed the final checkpoint, so it had no changes. With `StopsAtEnd`, the client waited for a first block that an
idle cluster never sends. It now ends, or moves to a replica that has changes. The test had also required at least one change.

Eight other failures were timeouts at a load average above 100. Four of them were `Subscribe`, which gave up after one status call of 1 s; it now
repeats that until its `Timeout`. Which of these the first failure was is unknown.
