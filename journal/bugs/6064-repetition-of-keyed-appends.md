# 6064: The repetition of abandoned keyed appends is undone (N-order-1, N-order-4 to N-order-6)

Found by a model-run test of the clients' fixes.

**Effect.** With the repetition of 6612, 500 callers stayed down for 29 s after an outage of 5 s, and an event could reach another cluster at the same
addresses. If the abandoned call was itself a retry near the end of the window, the repetition came after the key had expired, and duplicated the
event.

**Cause.** The client cannot know when a key was first used, since another process may have used it.

**Fix.** The repetition is removed, because a duplicate is worse than a late append whose outcome was reported as unknown. One shared repetition per
append, with its own configuration, removed the first two effects, but not the third. A fence for the event log remains to be tried; it needs a result
that marks a fenced append.

**Tests.** `TestKnownBugAbandonedKeyedAppendAppliesAfterALaterOne` shows the earlier bug again.

**Cost.** None.
