# 814: A copied checkpoint counts as agreement (open)

**Found.** A model-run review of the journal (480). A test now shows it: three replicas have three states, one is erased
and installs a peer's checkpoint, and the third exits as outvoted, with the advice to erase it.

**Cause.** A replica reports an installed state hash like one that it has computed.

**Not attempted.** Ignoring the installed hash only moves the vote to the next checkpoint, which derives from the copy.
Installing only a checkpoint that a majority has confirmed would block the repair of one of three replicas while another
is down, and the runbook's recovery in place. A fix needs the origin of each state in the protocol and the checkpoint.

**Test.** `TestKnownBugCopiedCheckpointCountsAsAgreement`.
