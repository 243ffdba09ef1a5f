# 252: The claim of a trusted process

## Problem

[Entry 266](266-fencing-model-bounds.md) left a trace out of the model. A trusted process reaches no peer, so nobody records its claim.
Its replacement recovers with a lower claim and acknowledges an op. The trusted process resumes, outranks it, and forms a view with a
lagging peer. `TestTrustedProcessThatReachedNoPeerDoesNotOutrankItsReplacement` lost a committed op in each of its three cases.

## Options

| Option | Verdict |
| --- | --- |
| Trust takes effect only with replies from a majority | The process could still use old trust after its replacement has run. Not built. |
| Peers vouch for the previous generation, as for a seal | They forget it at a restart, which is when trust is needed. Not built. |
| **A trusted claim does not raise the counter** | Chosen. Every ordinary claim after the same generation is higher, with any clocks. |
| **A later generation ends the trust also before the verification** | Chosen. It fixes the process that is paused within a second of the command. An empty disk keeps its trust, since its peers always know a later generation. |
| **The counter is at least the wall clock** | Chosen. A process that hears its peers but is not heard has made an ordinary claim before the trust. No peer knows of it, so only the time can rank a later one above it. |

## The model

A move now pauses a trusted process, which counts in majorities, and the old claim is a weakening that fails. Like a process that is
paused in its poll, it may finish counting peers and is then fenced as a superseded process. The model assumes the last rule's order of
the clocks; it does not check it.

| Bounds | States |
| --- | --- |
| `3,4,3` | 2,829,658 |
| `4,4,2` | 9,282,764 |
| `5,3,3` | 1,022,857 |
| `5,4,1` | 69,666 |

## What stays

A loss needs all of these: a process whose messages are lost while it hears its peers, trust although those peers are a working majority,
a replacement while it still runs, and a wall clock on its machine that was ahead by more than the time until the replacement.
