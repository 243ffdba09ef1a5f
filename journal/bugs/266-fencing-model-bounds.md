# 266: The fencing model at its original bounds

## Problem

Entry 166 added paused processes and seals to the model. It then did not finish `4,4,2` or `6,3,2`, so the bounds of its test fell
below the counterexamples of its own weakenings. It also lost the deferred watermark, which the code still has.

## Options

| Option | Verdict |
| --- | --- |
| Keep entry 114's model beside the new one | It describes a rule that no longer exists. Not built. |
| Only search in parallel | `4,4,2` alone had more than 71 million states. |
| **Clear the fields that no later step reads, and search in parallel** | Chosen |

The cleared fields are the former process once no fault remains, a previous generation unless it makes a witness refuse a seal,
kinds of replies that the quorum counts alike, and a seal that can no longer be accepted. A one-way message is skipped if the round
trip differs only by permitting a reply. Their gains were measured only together.

`TestGenerationModelReductionsKeepEachVerdict` compares both searches on 512 fault sequences under each of six weakenings. It found
one error in the reductions: under the weakening that lets any peer be a witness, they cleared a refusal.

| Replicas, faults, replicas hit | States before | Now, with one more kind of fault | CPU time |
| --- | --- | --- | --- |
| `3,4,3` | 13,984,857 | 2,817,662 | 19 s |
| `4,4,2` | Did not finish | 8,956,143 | 48 s |
| `5,3,3` | 14,524,379 | 1,022,673 | |
| `5,4,1` | Not run | 67,133 | |
| `6,3,3` | `6,3,2` did not finish | 9,719,293 and 7,181,613 | 450 s |

```sh
go test ./internal/vsr -v -timeout 0 -run 'TestGenerationModel$' -model-bounds '4,4,2 6,3,3'
```

## Six replicas need the primary's reply

`6,3,3` reported a majority with a superseded process. Replica 0 is paused, and its replacement recovers from 1, 2 and 3. Replica 1
is erased, the old process resumes, and 1 recovers from it, 4 and 5. None of those four knows the later generation. Two quorums of
three need not intersect.

I first took this for a defect, and meant to raise the quorum to four. But a recovery also needs the reply of the working primary
of the highest view, which the model had omitted with the views. That primary has recorded the earlier claim, or a member of the
majority that elected it had. `TestErasedReplicaDoesNotRecoverFromAnOldProcessAndLaggingPeers` runs the trace on the real code. It
passes, and without that condition of `hasVerifiedQuorum` two logs commit.

So for six replicas the model assumes that of two recoveries one learns the other's claim (`hasPrimaryReply`). That is argued, not
checked. Entry 114's property, that no superseded watermark is accepted, is searched a second time without the assumption, which is
the second count above. Smaller clusters never use it.

## A superseded witness accepted a used seal

`5,4,2` had never run with seals. It reported a violation after 146 million states, 26 CPU minutes and 6 GB, and the code had it too.

A sealed replica recovers from three peers, of which only one is a witness. An old process of that witness resumes, and records the
higher claim of a second copy of the sealed disk as the direct successor of the seal. It learns that it is superseded and recovers,
but keeps that record. Both witnesses then accept the copy, which is verified without the acknowledgements of the first start.

A process that loses its verification now forgets its peers' previous generations, as a restarted one does.
`TestSupersededWitnessDoesNotAcceptASealAfterItsRecovery` failed before, and the old rule is a weakening of the model.

With the fix, and the model of [252](252-claim-of-a-trusted-process.md), `5,4,2` passed with 292,763,972 states in 46 CPU minutes. `.ci/run` omits it. The
five searches above take 8 CPU minutes and 0.5 GB.

## The deferred watermark

Only `--trust-disk` defers a watermark now, so the model has a fault in which the operator vouches for a current disk. Creating
the watermark at once fails on: trust, move to an empty disk, return.

A move ends a process whose watermark is deferred, as it ended every process in entry 114. If it is only paused, `3,4,3` has a
violation, which by reading the code has too. The trusted process reaches no peer, another process of that replica recovers from an
empty or older disk with a lower claim, and the trusted one resumes and outranks it. The operator must then have vouched although
the peers were able to verify a replica. [Entry 252](252-claim-of-a-trusted-process.md) fixes this.
