# 577: A corrupt first record deleted the oldest segment

Found by a model-run review of the code. One flipped bit removed all ops of that segment at the next start.

**Cause.** The start took any invalid first record of the oldest segment for an interrupted recycling.

**Fix.** A segment within the recorded `segment-range` was not retired, and stays.

**Cost.** None.

**Test.** `TestCorruptFirstRecordDoesNotDeleteTheOldestSegment` fails without the fix.
In a model-run test on real processes the corrupt record held op 1. The segment now stays, and `verify` names only that op. That replica
alone cannot replay past it ([entry 585](585-unreadable-sector-and-corrupt-old-record.md)), and `tail` exits with 2 instead of 0.
