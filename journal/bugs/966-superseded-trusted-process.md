# 966: A superseded trusted process completes its verification (open)

A model-written audit found two concessions to `--trust-disk` in the fencing model ([252](252-claim-of-a-trusted-process.md)).

**Fixed.** The model assumed that wall clocks order the claims after a trusted one. [Entry 968](968-six-faults.md) removes that assumption.

**Open.** A trusted process counts a peer, is paused and replaced, resumes, counts another peer, and creates its watermark. The property that no
superseded start is accepted exempts it. `TestKnownBugSupersededTrustedProcessCompletesItsVerification` searches `4,3,1` without the exemption.

## Why it stays open

| Run, with four replicas | Required outcome |
| --- | --- |
| Replica 0 has every reply that it needs from 1, pauses, and gets the last one from 3. | It creates its watermark, since a restart must resume with any majority. |
| The same, but during the pause a replacement recovers from 1 and 2, whose messages reach neither 0 nor 3. | It must not. |

Replicas 0 and 3 have the same inputs in both. More rounds only move the pause before the last reply, and a timeout moves it after the
last reading of the clock.

Nothing is lost. The replacement's generation is higher, and every majority has a member that knows it. The model checks without an exemption
that no majority counts the process, and that no restart from its watermark is confirmed.
