# 832: One credential can use up a shared table

Model-run reviews found these by reading. They are open, and no fix was tried, because the round's time ran out.

| Bug | Cause or obstacle | Test |
| --- | --- | --- |
| Keys: holds of one credential fill the main ring | The log has only a hash of the credential and the key, so a quota needs a new field in each batch. | `TestKnownBugOneCredentialUsesUpTheKeys` |
| Sessions: beyond `max_session_count`, a flood evicts later clients | A registration names no credential either. | `TestKnownBugFloodOfSessionsEvictsALaterClient` |
| An event log cannot raise a limit | Its events are opaque, so a raise needs a new kind of batch. | `TestKnownBugEventLogCannotRaiseALimit` |
| A flood of keyed confirms fills their reserve, and the next gets 503 | Evicting a key would let a retry apply twice. A confirm without a key still works. | `TestKnownBugFloodOfKeyedConfirmsRefusesAnotherConfirm` |
