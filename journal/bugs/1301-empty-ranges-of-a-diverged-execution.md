# 1301: Empty ranges covered the ops of a diverged execution

**Found by** a model-run reading of the change feed, and shown by a unit test. A diverged replica recorded no change for ops that
have some. It told a consumer to skip them, and stored that range across a restart.

**Cause.** The limit that withholds the changes of unconfirmed ops did not apply to their empty ranges. A replay with changed
results also removed only its recorded changes.

**Fix.** Both the answer and the file end at the first withheld op. After changed results the file gets its content from the start again.

**Cost.** None.

**Test.** `TestEmptyRangesOfADivergedExecutionSkipNoChange` failed before.
