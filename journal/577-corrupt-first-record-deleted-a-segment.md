# 577: A corrupt first record deleted the oldest segment

Found by a model-run review of the code. One flipped bit removed all ops of that segment at the next start.

**Cause.** The start took any invalid first record of the oldest segment for an interrupted recycling.

**Fix.** A segment within the recorded `segment-range` was not retired, and stays.

**Cost.** None.

**Test.** `TestCorruptFirstRecordDoesNotDeleteTheOldestSegment` fails without the fix. It was not run on real processes.
