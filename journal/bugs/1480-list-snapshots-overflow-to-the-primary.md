# 1480: Concurrent lists of a large show stopped all writes and deposed the primary

**Found by** a model-run test of entry [1251](1251-list-fails-during-steady-transfers.md), on real processes.

**Symptom.** With 3 lists of 8,388,608 tickets, holds in another show waited 1 s, and the view changed.

**Cause.** Each backup kept one snapshot and refused the next. The node then asked the primary, whose copy had no bound.

**Fix.** The primary gets `StateQuery.PrimaryBody`, with which it copies at most 32,768 tickets. Never asking the
primary would also have failed short lists while no backup serves.

**Cost.** A longer list gets 503 while every backup is full or refuses reads. The primary still searches all reservations for a short list.

**Tests.** `TestPrimaryCopiesOnlyAShortList` and `TestPrimaryGetsThePrimaryBody`.
