# 6047: A repeated `member add` added a second learner (M8)

Found by a model-run test of the members.

**Effect.** After an interrupted command, its repetition added another learner if a further node ran on that host.

**Cause.** The command compared the last learner with `--base-port`, although the first run had raised the port.

**Fix.** It compares with the address that the first run would have selected.

**Tests.** `TestRepeatedAdditionIsRecognizedBesideAnotherNodeOfItsHost`.

**Cost.** None.
