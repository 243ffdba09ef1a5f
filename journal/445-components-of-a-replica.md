# 445: The components of a replica

## Problem

Every method of `replica.Replica` could reach the state of eight jobs. `vsr.Replica` was also a clock and a failure detector, which
could be tested only through a whole cluster.

## Options

| Option | Verdict |
| --- | --- |
| Structs that point back to the `Replica` | The same coupling under more names. Not built. |
| An interface for each component's view of `vsr` | Ten interfaces with one implementation, and indirect calls on the request path. Not built. |
| **Components with their dependencies as fields** | Chosen. They share only the limits, the environment, the tick and the failure. Four callbacks replace direct references. |

The clock and the failure detector became packages. The clock knows its peers' liveness through one function.

## Evidence

| Step | Simulator seeds with the same trace hash and counters before and after |
| --- | --- |
| Components (8b3e5e8) | 600 of 600 |
| Clock and failure detector (96f3346) | 600 of 600 |

By reading, the request path gained no allocation, and an execution job lost its own: it binds its stages and its completion once.
The speed was not measured. The declarations and the wiring of the components cost about 400 lines.

The first version connected the components before it loaded the checkpoint. Discarding a corrupt checkpoint replaces `Storage.Log`,
so they would have kept a closed log. They are now connected last.
