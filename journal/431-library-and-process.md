# A node in somebody else's process

**Problem.** A node raised `GOMAXPROCS`, allocated a heap ballast and forced collections. A library must not.

Only removing the `GOMAXPROCS` call cannot work: a loop waits in a raw system call and so keeps its Go processor, and a
few loops would then hold them all. So the two belong together. After `eventloop.ClaimProcessors`, which the command line
calls, loops keep their processors as before. Otherwise they wait in an ordinary system call. The heap tuning follows
`ProcessOptions.OwnsProcess`.

`TestNodesLeaveTheRuntimeUnchanged` runs three replicas and a gateway with `GOMAXPROCS=1`. The latency of that mode was
not measured; journal 004 and 005 have the gains of what it omits.

A wrong guess: that test first took 21 s, which looked like starvation. Its nodes stopped one after the other; stopping
them together took it to 3 s.

The operator commands moved to `internal/node/commands`, and `cmd/packlog` and `packlognode.Main` both build on them.
