# 968: The fencing model fails from five faults on (open)

A model-run search of the bounds that `.ci/run` omits, on a busy machine:

| Bounds | Result | States | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| `5,4,2` | Passes | 292,764,859 | 59 min | 11.8 GiB |
| `3,6,3` | A majority counts a superseded process | 236,063,655 until then | 45 min | 8.7 GiB |
| `3,6,2` | The same | 4.2 million until then | 35 s | 0.2 GiB |
| `3,5,3` | The same | 97,929,813 until then | 18 min | 3.1 GiB |

The traces of `3,6,2` and `3,5,3` share these five faults of one replica:

1. Two copies of its sealed disk each claim a generation. The one with the higher claim is paused, and the other is verified.
2. The verified one learns the higher claim, and makes a still higher one, which reaches no peer. Its disk is trusted, and it is paused.
3. The first process resumes. Its claim is the latest that the peers know, so it recovers and votes.
4. The trusted process resumes, and outranks it without its acknowledgements.

[Entry 252](252-claim-of-a-trusted-process.md) orders only the claims that follow the trust. This one precedes it. The trace needs
`--trust-disk` while another process of that replica exists, and while the peers are a working majority.

`TestKnownBugTrustedProcessOutranksTheRecoveryOfAnEarlierClaim` shows it in the model. It was not run on the real code, and no fix was
attempted. A search stops at its first violation, so these bounds may have others.
