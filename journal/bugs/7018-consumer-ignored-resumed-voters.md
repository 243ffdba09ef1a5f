# 7018: A new consumer read the replaced region if the voters had just resumed

Found by `TestNewConsumerWaitsForTheVotersOfItsClusterFile`, which failed once on a loaded machine.

**Cause.** The log of that run shows the three voters resuming and changing their view. A voter answers as isolated until then, and `findMinHistoryID` asked each only once.

**Fix.** It asks a voter of a fork again until that serves, or half of the timeout has passed.

**Test.** `TestNewConsumerWaitsForAVoterOfAForkThatHasJustResumed`.

**Cost.** During an outage of a forked cluster with standbys, `tail` starts that much later.
