# 814: A copied checkpoint counted as agreement

**Found.** A model-run review of the journal (480). Three replicas have three states, one is erased and installs a peer's
checkpoint, and the third exited as outvoted, with the advice to erase it.

**Cause.** A replica reported an installed state hash like one that it had computed.

**Fix.** An installed checkpoint is marked as an unconfirmed copy, in the stored manifest and in a spare byte of each peer
message. Later checkpoints inherit the mark until the replica has seen a majority with its hash. A marked hash counts only
if every replica has reported that hash or a copy. So a copy outvotes no computed state, a repair with another replica
down still serves, and the recovery in place still ends.

**Cost.** If a replica is repaired while the third is down, and the third returns with another state, the cluster stops
until an operator chooses. Before, the third exited. Release 2c04144 ignores the mark and sets none.

**Tests.** `TestCopiedCheckpointOutvotesNoReplica` is the first case, with a restart of the copy.
`TestAgreementOfReplica0WithCopies` has the other combinations. There was no script on separate processes.
