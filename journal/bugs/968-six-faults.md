# 968: A trusted process outranked a later recovery

**Found by** a model-run search of the bounds that `.ci/run` omitted. `3,5,3`, `3,6,2` and `3,6,3` reported a majority with a superseded process:

1. A process claims a generation and pauses.
2. Another process of the replica learns that claim, makes a higher one that reaches no peer, is trusted, and pauses.
3. The first recovers and acknowledges ops. The trusted one resumes, and outranks it without them.

**Cause.** Trust is a statement about one instant, but it verified a claim that no later recovery had to learn. The open cases of
[entry 504](504-trusted-claim-with-a-fast-clock.md) and a trusted empty disk had the same cause.

**Fix.** Trust verifies only a claim that is adjacent to the last verified generation, or one that a majority had recorded before the
call. With any other claim it is pending, and `recover --trust-disk` repeats the call for up to 5 s. Safety no longer depends on wall
clocks, and the model has lost its assumption that they order the claims.

| Attempt | Verdict |
| --- | --- |
| Count every peer that has recorded the claim | Fails in the model with six faults: the peer may be a duplicate process. It is now a weakening. |
| End the trust if a peer reports an earlier claim of the same disk | A simulator seed waited forever. The trust becomes pending instead. |

**Cost.** The command returns when the replica is verified, after 1 to 5 s. If the peers are unverified too, an empty disk or one with an
unfinished recovery must be trusted again after them, which the command says. Three scripted tests and the simulator's operator now repeat
a pending trust. An unfinished claim that 2c04144 wrote cannot be told from a verified generation.

**Tests.** `TestTrustedProcessDoesNotOutrankTheRecoveryOfAnEarlierClaim` is the model's trace. `TestTrustedProcessDoesNotOutrankAPausedClaimant`
runs it on the protocol's code, and lost a committed op before. It was not run on real processes.

| Bounds | Result | States | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| `3,4,3 4,4,2 5,3,3 5,4,1 6,3,3` | Pass | 30,337,791 | 7 min | 0.6 GiB |
| `3,6,2` | Passes | 80,284,573 | 7 min | 2.8 GiB |
| `3,5,3` | Passes | 192,801,810 | 28 min | 5.7 GiB |
| `5,4,2` | Passes | 297,601,809 | 44 min | 11.7 GiB |
| `3,6,3` | Unfinished: no violation before the limit on states | 395,473,155 | 67 min | 11.7 GiB |

What remains, a process from *before* the trust, is in [entry 505](505-trusted-seal-is-accepted-again.md).

At 01de8a59, after the later changes to seals and trust, `3,6,2`, `3,5,3` and `5,4,2` passed again, with 80,290,581, 192,534,150 and
298,100,145 states. An earlier, longer search of `3,6,3` found no violation in 2.19 billion states, and ended at 74 GB.
