# 966: A superseded trusted process completes its verification (open)

A model-written audit found that the fencing model exempts one process from the property that no superseded start is accepted: a process of
`--trust-disk` that counts a peer, is paused and replaced, and resumes ([252](252-claim-of-a-trusted-process.md)).

`TestKnownBugSupersededTrustedProcessCompletesItsVerification` searches the bounds `4,3,1` without the exemption, and expects the violation.
It first requires that the other properties hold there, so no majority contains that process.

No fix was attempted. The replies that the process counts precede its pause, and a pause can follow any further round of replies too.
