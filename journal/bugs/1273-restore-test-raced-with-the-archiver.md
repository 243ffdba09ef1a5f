# 1273: A test of a moved archive raced with the archiver

**Found by** a model's run of `TestRestoreRefusesAnArchiveThatTheClusterHasLeft`, which failed 4 of 8 runs on four cores.

**Cause.** In the test. It restored from the old and the new archive directly after a rolling restart. A stopping replica
archives its last op at once, and a running one within a second. Until then only markers with `IsContinued` reach that
op, which `restore` refuses since entry 1142. The refusal is right, because the cluster does continue beyond those files.

**Fix.** Before the second restore, the test waits until the new archive's end markers reach those of the old one. Both
assertions are unchanged.

**Test.** It then passed 20 of 20 runs.

A model that had not written the change read it, and found it as strict as before.
