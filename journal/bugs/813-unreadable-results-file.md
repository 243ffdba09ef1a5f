# 813: An unreadable `results-digest` prevented the start

**Found.** A model-run test of the library fixes, on an event log. A directory of that name stood in for a read error.

**Cause.** A corrupt file was ignored, but a read error was fatal.

**Fix.** Both give a warning, and the replay is not checked.

**Test.** `TestReplicaStartsWithAnUnreadableResultsFile`. The rerun passes.
