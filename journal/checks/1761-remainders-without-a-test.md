# 1761: Open remainders that had no test

A model-run audit of the journal found them. They were not run on real processes.

| Bug | Why it is open | Test |
| --- | --- | --- |
| Two credentials use all streams (275) | The round's time ran out. | `TestKnownBugTwoCredentialsUseUpTheStreams` |
| Four use all consumer names (1128) | The round's time ran out. | `TestKnownBugFourCredentialsUseUpTheConsumerNames` |
| The retry of a hold from before the upgrade conflicts (608) | Its ticket does not record the default timeout. | `TestKnownBugHoldRetryOfRulesVersion2ConflictsAfterAHigherHoldLimit` |
| A ticket sold before the upgrade matches colliding user data (616) | Its data is gone. | `TestKnownBugSaleOfRulesVersion2MatchesCollidingUserData` |

The lagging consumer of entry 554 has no such test. The manual says that it loses its offset without an archive. One attempt, with up
to 400 checkpoints and a retention of 256 KiB, could still read op 1, and the round's time ran out before the reason was found.
