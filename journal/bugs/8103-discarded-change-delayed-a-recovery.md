# 8103: A discarded change of the members kept a recovery waiting

**Found by** reading [7205](7205-growth-to-five-voters.md), and reproduced in the protocol's test cluster.

**Symptom.** Of four voters, a former primary with a discarded change answered a recovery, and failed. The recovery waited for it for ever, and
the other two had no majority.

**Cause.** The poll kept the view of any undecided change that a reply had reported, and then needed every voter.

**Fix.** The commit of a later view in any reply shows that the change was discarded, as it does for `IsVerified`.

**Test.** `TestRecoveryAfterADiscardedChangeToleratesAnAbsentVoter`.

**Cost.** None.
