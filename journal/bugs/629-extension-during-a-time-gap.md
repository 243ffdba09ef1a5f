# 629: `correct-time` prolonged an extended hold

A model-run test of upgrades and recovery found it. A hold was extended by 15 minutes while the clocks were 10 minutes ahead.
After the correction it had 25.

**Cause.** The extension stores the assumed length of the gap in the expiry time, and the settlement subtracts the corrected
length.

**Fix.** A small table records each such extension. The settled expiry time is the later of the hold's and the extension's. A
flag in the ticket cannot do that, because it needs both times.

**Cost.** It needs rules version 3. The table reserves 36 MiB of address space, and has room for 1,048,576 seats.

**Evidence.** `TestCorrectionKeepsTheDurationOfAnExtension` failed before. On real processes the hold now had 896 s left,
like a new one.
